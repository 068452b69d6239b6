# A restore filled a bucket that had been deleted and made again

**Found by** a tester (a model). While a restore was busy with other buckets, a team deleted one that was still empty and made it again. The restore then wrote the backup's files into the new bucket, also those that had been deleted from it.

**Cause.** The [mark of a restore](a-delete-ahead-of-a-restore.md) refused the deletion of files, but not that of the bucket. The new bucket had no mark, and the mirror writes by name.

**Fix.** DeleteBucket passes the same check as DeleteObject and DeleteObjects, which are the only other calls that delete.

**Cost.** An empty bucket cannot be deleted until its restore has ended.

**Test.** `TestABucketThatARestoreHasYetToFillCannotBeDeleted`
