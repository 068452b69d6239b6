# A snapshot from within a backup let the next one delete the only copies

**Found by** a tester (a model).

**How it showed.** Every machine was snapshotted during a run, the config changed, and the run copied new files. The machines went back before the run had ended. The next backup deleted those files from the vault, and exited 0.

**Cause.** The state took the cluster's point only at a run's start and at its clean end. The snapshot had the start's point, so nothing showed the rollback.

**Fix.** Between learning a version's ETag and reading it, the mirror asks for the present point, since the last one, and stores it. So the point is no older than the version, or the version has outlasted the rollback. One question is under way at a time, and a point that the cluster has left stays stored.

**Cost.** One ListBuckets before each copy from Baton, shared by up to 32 transfers. While the control plane is down, a running backup copies nothing. A run that begins on 0.3.0 has no point to keep up.

**Test.** `TestABackupKeepsWhatItCopiedAfterASnapshotInMidRun`.
