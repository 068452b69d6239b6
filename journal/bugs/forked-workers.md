# K35: forked workers both won a lock

**Found by** a developer (a model), who admitted it in the manual. Two workers with one SDK invocation id and one body both got 200 for `If-None-Match: *`.

**Cause.** A retry is recognised by that id and the body. The second worker's retry is the same, byte for byte, as the first one's would be. So no server can grant the one and refuse the other.

**Fix.** An id counts only if its `User-Agent` names an SDK that cannot repeat one after a fork. botocore and the SDK for Go draw each from the system, and the runtimes of Java and JavaScript do not fork. Any other client's retry is judged as a new call, as S3 judges every retry.

**Cost.** Such a client gets 412 for the retry of a conditional write that took effect. A program that sends one of those five names and makes up its own ids is still believed.

**Test.** `TestTheRetryOfAForkedWorkerGetsNoLockThatIsTaken`.
