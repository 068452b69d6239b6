# A disk of pieces went back by under a second (K31)

**Found by** a tester (a model). The inventory lags by a second, so the rollback was no fault, and the controller gave up on the other holder. That one dropped the last copies when it returned.

**Cause.** Only the inventory knew how far a disk had come. The copies were dropped by [K32](the-last-good-copy-was-dropped.md).

**Fix.** Each disk of pieces has a tip in `/dev/shm`, [as the records have](a-vouch-for-a-disk-that-went-back.md). It is set after each sync, before anything shows that. A disk that falls short of it ends its history, so its groups count a fault. A server that is stopped in good order also saves its inventory, which covers a reboot.

**What is left.** The machine crashes, and its disk also loses under a second of what it had synced. Alone that does no harm: the boot begins an epoch, in which the holder fetches those blobs again. If their other holder is then given up, it hands them back when it returns, and until it has answered they are not called lost. Seeing this rollback would take a second sync, of another disk, before each acknowledgement. That was not built, and the simulator excuses this case alone among rollbacks of a further disk.

**Cost.** A write to memory for each commit.

**Tests.** `TestADiskThatGoesBackByUnderASecondIsAFault`. `TestAGivenUpMemberHandsBackTheLastCopy` and `TestACursorIsVoidOnceItsMemberHasGoneBack` need a rollback that nobody sees, so they now cut the power too. `TestADiskThatGoesBackByUnderASecondInAPowerCutIsAFault` is expected to fail.
