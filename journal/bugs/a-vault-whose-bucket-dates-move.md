# A backup forgot its notes of a vault whose bucket dates move

**Found by** a tester (a model), with `rclone serve s3` as the vault.

**How it showed.** A deleted bucket's files stayed in the vault. After a rollback, the backup replaced newer versions with older ones.

**Cause.** The notes were kept under the date of the vault's bucket, which that store moves with each new file. With no note, the backup went by the copy's date, which that store takes from `x-amz-meta-mtime`.

**Fix.** The notes stay under the first date if the bucket lists a file with the bytes that a run has left, or if it is empty and the store is not Baton. A copy's date proves nothing if it may come from that header.

**Cost.** A bucket whose date has moved is listed twice, up to its first noted file. With no note, a changed file that has an mtime is kept and named if its copy has none, or is dated by it.

**Test.** `TestABackupKeepsItsNotesOfAVaultWhoseBucketDatesMove`, `TestABackupEmptiesADeletedBucketWhoseDateHasMovedUnlessItIsAnother`, `TestABackupWithNoStateTrustsNoDateThatAnUploaderMayHaveSet`.
