# A move from `rclone serve s3` left an overwritten file stale

**Found by** a tester (a model).

**How it showed.** A file that was overwritten with an older date was kept on every run, which failed.

**Cause.** That store dates a bucket by its last change, and the mirror took a new date for a new bucket.

**Fix.** Unless the source is known to be Baton, only a bucket's date that goes back keeps such a file. Deleted files were kept too. Now the bucket counts as the same if it lists any file exactly as an earlier run noted it, since a refilled bucket would give that a new date. With no such file, deleted ones are still kept and named: the store's answers are those of a bucket that was made anew. That is a known issue.

**Cost.** None for a backup of Baton. Another store's bucket whose date has moved is listed twice, up to its first unchanged file. A store that is refilled with the old dates is believed to have deleted what it still lacks.

**Test.** `TestAMoveTakesAnOlderDateFromAStoreWhoseBucketDatesMove`, `TestAMoveDeletesInABucketWhoseDateMovesWhileAFileStays`. `TestAMoveDeletesForAStoreWhoseBucketDatesMove` shows what is left, and is expected to fail.
