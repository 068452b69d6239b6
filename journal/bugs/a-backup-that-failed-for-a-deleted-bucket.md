# A backup failed whenever a bucket was deleted during it

**Found by** a tester (a model): 14 of 18 runs beside users who made and deleted buckets. That hid the failures that mean a loss.

**Cause.** A run lists the buckets once, and took a later 404 for one of them as an error.

**Fix.** If the same source has deleted the bucket, the run goes on. The next one removes its files from the vault, as for any deleted bucket. A restore, and a run with `--bucket`, still fail.

**Cost.** Two calls for such a bucket.

**Test.** `TestABucketThatIsDeletedDuringABackupIsNoFailure`
