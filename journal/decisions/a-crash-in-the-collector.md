# A crash in Go's collector (K29)

**Found by** long runs of the simulator, which [died](leaving-format-1.md#what-the-tests-found) with "found pointer to free object" about once in an hour of five cores.
A tester (a model) later traced four such crashes to `req` in `object.Service.Write`.

**Cause.** While a panic runs a frame's deferred calls, the runtime keeps the address of that frame's arguments. If the first is a struct on the stack whose address was taken,
and which is dead by then, a collection scans it, and follows pointers to what an earlier collection has freed. Go 1.26.8 and 1.27.3 both do.
The simulator ends its parked tasks with a panic. A server did so only with `panic(http.ErrAbortHandler)`, for an answer that failed after its status was sent.

**Fix.** Passing that one struct by pointer would leave the trap for the next function. So:
- A world pauses the collector while it unwinds its tasks.
- The program no longer returns by a panic. `s3` flushes and closes the connection.

**Tests.** `TestNoTaskIsUnwoundWhileTheCollectorRuns` has the crashing frame, and fails if a collection runs. `TestTheProgramNeverRecoversFromAPanic` reads the program's source.
