# K35: forked workers both win a lock (open)

**Found by** a developer (a model), who admitted it in the manual. Two workers with one SDK invocation id and one body both got 200 for `If-None-Match: *`.

**Cause.** A retry is recognised by that id and the body. The second worker's retry is the same, byte for byte, as the first one's would be.

**Fix.** None is known.

**Test.** `TestTheRetryOfAForkedWorkerGetsNoLockThatIsTaken` is expected to fail.
