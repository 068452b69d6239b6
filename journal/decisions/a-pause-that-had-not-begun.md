# A pause that had not begun, and a clock that it put back

## The problem

CI failed `TestAPausedServerUndoesNoLaterWriteAndStoresTheRest` at bb322f34: two requests that should have waited in a paused server's sockets got 200. No save was undone.
`Pause` only sent SIGSTOP. On a busy machine a process's threads run on for some milliseconds after that, and had served the requests in time.

The gateway's twin of this test had failed in the same way. That fix polled `/proc` in the one test, and left the other twenty callers as they were. It mended a case and not the kind, and cost a whole run of CI.

## The fix

`Pause` now waits in `waitid` until the kernel reports that the whole process has stopped. That replaces the polling and two sleeps in tests. It signals all its processes before it waits for any, since a test that kills several wants none to notice another's silence.

## What that uncovered

The test still failed now and then, but differently: a request that no save had followed got 503, because "the bucket has been made meanwhile". The bucket was older than the request.
The first guess was a slow first answer from the controller, which leaves a server's copy of the cluster's time behind. Printing the clocks refuted it: the server was 1.14 s behind, which was the length of the pause.

A server moves its clock only if it lies outside the bounds that an answer gives, so that a pause does no harm. But while the cluster's time was still a guess, in the first half second after a start of the whole cluster, it took every answer's lower bound. An answer that had waited out a pause put the clock back by the whole pause, until the next one came.
Now only the first answer is taken so, since it replaces a wall clock that may be wrong. `TestAPauseDuringAnAnswerDoesNotPutAGuessBack` failed before that change.

| Tree | Failed runs |
|---|---|
| bb322f34 | 13 of 80 |
| `Pause` waits | 2 of 107 |
| The clock is kept, too | 0 of 240 |

Eight to twelve copies of the test ran at once, on eight cores of a busy AMD EPYC:

    go test ./test -run TestAPausedServerUndoesNoLaterWriteAndStoresTheRest -count 30
