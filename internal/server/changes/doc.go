// Package changes runs the passes of the change feed. docs/internals/changes.md has its rules, F1 to F6.
//
// An acknowledged write is in two servers' change logs, so a pass applies rule 2 to the logs:
//
//  1. It asks the controller for the latest config (pass.go).
//  2. It reads each server's hints from the consumer's cursor (logs.go).
//  3. It reads the key of each hint, and yields what it finds (reads.go).
//  4. It judges each route by who has answered (verdict.go).
//
// A server keeps nothing for a consumer. All of a consumer's state is in its Checkpoint.
package changes
