# A repeated restore succeeded with files missing

**Found by** a tester (a model).

**How it showed.** Every machine went back to a snapshot from within a restore. The next run succeeded, and 779 of 1,500 files were absent. A run also passed over older versions that the operator had deleted, as the backup advised.

**Cause.** A file that an earlier run had noted counted as done. If it was absent, that was taken for a delete.

**Fix.** In a bucket that still refuses deletes, such a file is written again. In a bucket that was in use, under `--accept-revival`, it is written if the earlier run had left a version that may be older. Any other is named, since a delete and a rollback look alike there.

**Cost.** A restore with `--accept-revival` that is repeated after users have deleted some of its files fails until it has `--accept-loss`.

**Test.** `TestARestoreWritesAgainWhatItsClusterHasLostByGoingBack`, `TestARestoreReplacesAnOlderVersionOnceItIsDeleted`, `TestARestoreIntoABucketInUseNamesWhatHasGoneSinceItsLastRun`.
