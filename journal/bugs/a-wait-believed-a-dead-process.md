# K59: a wait believed a process that had ended

**Found by** a tester (a model).

**How it showed.** A script stopped a server, emptied its disk, started it and ran `wait --until complete`. That returned within 0.1 s, and the next disk was a second fault.

**Cause.** The wait took the first status that awaited nothing. A heartbeat counts for 1.5 s, also after its process has ended.

**Fix.** A **roll call**. Once a status shows the state, the wait sends a token, for which the controller numbers a call and puts it in its answers to heartbeats.
A server reports the call as heard, and as compared once it has what its peers had when the call came. `settled` and `drain` need the first, and `complete` both.
A new controller calls again. The call goes through the controller, and not from the command to each server, so that `status` can use it too and the command needs no route to the servers.
A server of format 3 cannot answer, and counts with any heartbeat that arrives after the call.

**Cost.** A wait takes about half a second longer. `wait --until settled` now waits for a server that is down, until it is back or replaced.

**Test.** `TestAWaitGoesByNoReportOfAProcessThatHasEnded`.
