// Package limit keeps each bucket to its calls and bytes a second, in the whole cluster.
// docs/internals/limits.md has the design.
//
// A server decides on each call by itself (limit.go), and tells the bucket's banker afterwards what has been spent.
// The banker keeps the bucket's balance (account.go). While that is low, it tells every server what share of calls
// to let pass (banker.go). A long transfer asks again for each piece (flow.go).
package limit
