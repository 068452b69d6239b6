// Package test checks Baton from outside: it runs the built program as real processes and talks to it as users do.
//
// # The fault matrix
//
// In TestOneFaultAtABoundary, nine servers with 2 s of skew take checked load, every route replaces all three owners, and
// one process suffers one fault. It is killed, paused, cut off, deaf or mute for 7 s, or restarted with an old or empty
// disk. The victim is an old owner, a new owner, a bystander, a holder or the controller. The fault comes 100 ms before
// the boundary, at it, or 40 ms after.
//
// No promise may break, and no call may fail, with these exceptions. A conditional write may get a 409. Its outcome may be
// unknown, but only if it stalled for 250 ms while other writes to its key could hide it. If a server is the victim, three
// more through the Go client may be hidden so without a stall, and one slow routed upload may fail for each slow client.
// In all, at most 5% of conditional writes may fail.
//
// The storm, the soak and nine of these cases also run on a lived-in fleet (-tags faults -run LivedIn), which takes up to
// 14 GiB of memory.
package test
