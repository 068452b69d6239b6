# Uploads that the Go client gave up

**Found by** testers (models), and by one run of `TestOneFaultWhileCoding` on an overloaded machine.

| How it showed | Cause | Fix |
|---|---|---|
| A PUT ended in doubt with 410 when its server paused at a handover. | Its hedge was refused because of a rival's save. The client then waited 2 s for the paused server before it sent the upload again, and by then the tests' short `grace` had ended the reservation. | It stops waiting once that server is suspect. A sending that follows an attempt in doubt says that its last byte has come before, so no rival refuses it. |
| A redeploy on a busy machine failed 23 of 144 slow uploads that could only seek, with "the server has fallen silent". | One probe that failed with anything but a refused connection made the client forget that its server was stopping. Each upload that left then took one of the SDK's retries, and its tokens. | Only an answer ends that memory, and only a probe that times out makes such a server silent. The client rewinds the body itself. It leaves a server only for one that is not silent too. |
| Such an upload went beneath a save from its last 250 ms in the network. | It did not ask for the exact answer, since only the SDK could send it again. | It asks. |

The first two causes come from reading: the logs of the first were gone, and the tests show the same errors.

**Cost.** An upload that can only seek is sent twice if a save overtakes it, as others are.

**Left open.** If an attempt is in doubt, the next one cannot start afresh: the first may have been stored and read before the rival came, and the write would take effect twice. It can only go beneath the rival, or fail. Failing would turn every failover on a busy key into a doubt.

**Tests.** `TestAHedgedUploadDoesNotWaitForAPausedServerUntilItsReservationEnds`, `TestAnUploadStaysWithAServerThatHasClosedItsPort`, `TestAnUploadLeavesAPausedServerWithNoRetryOfTheSDK` and `TestASeekOnlyUploadGoesBeneathNoWriteFromBeforeItArrived`. `TestAnUploadWithAnAttemptInDoubtGoesBeneathNoWriteFromBeforeItArrived` is expected to fail.
