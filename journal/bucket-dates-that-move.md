# A move from `rclone serve s3` left an overwritten file stale

**Found by** a tester (a model).

**How it showed.** A file that was overwritten with an older date was kept on every run, which failed.

**Cause.** That store dates a bucket by its last change, and the mirror took a new date for a new bucket.

**Fix.** Unless the source is known to be Baton, only a bucket's date that goes back keeps such a file. Deleted files are still kept and named, since a bucket that is being refilled looks the same. That is a known issue.

**Cost.** None for a backup of Baton.

**Test.** `TestAMoveTakesAnOlderDateFromAStoreWhoseBucketDatesMove`.
