# A restore could not end in a bucket near its quota

**Found by** a tester (a model).

**How it showed.** A team saved one file during its restore. The last file of the backup got `QuotaExceeded` on every repeat, and the bucket refused the deletes that would have made room.

**Cause.** Only the restore of a lost file was exempt from the quota.

**Fix.** The root's writes to a bucket that is being restored are exempt too.

**Cost.** The bucket can end above its quota, and then takes no new file until some are deleted.

**Test.** `TestARestoreEndsThoughNewFilesHaveUsedUpTheQuota`.
