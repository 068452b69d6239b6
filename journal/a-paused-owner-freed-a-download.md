# A paused owner freed a download of a deleted bucket (K85)

**Found by** a tester (a model). The download was cut the moment that the owner woke.

**Cause.** Its holds had lapsed during the pause, and it took its own silence for proof.

**Fix.** After a pause, a server waits for holds to be renewed before it trusts its table. A partition of over 10 s between it and the server of the download still cuts such a download.

**Test.** `TestAPausedOwnerFreesNoDownloadOfADeletedBucket`.
