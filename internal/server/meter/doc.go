// Package meter keeps the totals of each bucket's calls and bytes. docs/internals/limits.md has the design.
//
// A server counts what it serves (meter.go), and each call once (attempts.go). It hands its counts to an owner of the
// bucket, which adds them to one record there (store.go). Only that record is ever shown, so no total falls.
package meter
