# K46: ErrIndeterminate with no fault

**Found by** the fault matrix, now and then. An earlier developer (a model) had admitted it.

**How it showed.** A conditional write of the Go client failed with `ErrIndeterminate` and "the last attempt got 410 Gone", though no server was in doubt.

**Cause.** When one attempt is refused, the client drops the others that have not sent their whole bodies. It looked first and stopped them second.
One that read its last bytes in between was cancelled with its outcome unknown. This was inferred from the logs of one failure, and the race was then shown by a test.

**Fix.** Looking and stopping are one step. An attempt that has sent everything is waited for.
What remains is a conditional write that stalls for 250 ms, and whose outcome a plain write then hides (`TestAConditionalWriteThatStallsLearnsItsOutcome`).

**Test.** `TestAnAttemptThatIsDroppedLeavesNoDoubt`.
