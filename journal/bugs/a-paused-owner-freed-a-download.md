# A paused owner freed a download of a deleted bucket (K85)

**Found by** a tester (a model). The download was cut the moment that the owner woke.

**Cause.** Its holds had lapsed during the pause, and it took its own silence for proof.

**Fix.** After a pause, a server waits for holds to be renewed before it trusts its table. It may also be cut off from the download's server. So it asks the blobs' holders too, some of which that server must reach.

**Cost.** One more message to each holder for a page of a deleted bucket's notes.

**Test.** `TestAPausedOwnerFreesNoDownloadOfADeletedBucket` and `TestADownloadOfADeletedBucketOutlastsAPartition`.
