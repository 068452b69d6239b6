# A backup advised `--accept-loss` for files that a restore had yet to bring

**Found by** a tester (a model).

**How it showed.** A backup during a restore named those files with that advice. With the flag, it deleted them from the vault.

**Cause.** Only a file with no note was checked for a restore, and the flag skipped that check.

**Fix.** Before its first deletion in a bucket, a run asks whether that is being restored. If so it deletes nothing there, whatever the flags, and says to finish the restore.

**Cost.** One HeadBucket for each bucket with deletions.

**Test.** `TestABackupAcceptsNoLossInABucketThatIsBeingRestored`.
