// Package transport carries one request and its answer over a client's connection, at a bounded cost in memory.
// It knows deadlines, turns, budgets and the spool, and nothing of what the request asks for.
//
// # Slow clients
//
// A slow client costs about 40 KiB for its connection, and its bytes wait in the spool: unlinked files in the first --dir.
// An upload's chunk goes there if it takes over 200 ms, or finds no memory. A download spools up to 4 MiB if its client
// keeps it waiting for 100 ms. One bucket may hold half of each budget.
//
// The spool leaves the last 1/16 of the disk alone, from 64 MiB to 4 GiB. Past that, or while a write to it has hung for
// 100 ms, slow clients hold memory, and a transfer that finds none for 20 s gets SlowDown.
package transport
