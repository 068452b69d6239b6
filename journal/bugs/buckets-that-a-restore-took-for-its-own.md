# A restore filled buckets that it had not created, or that had been deleted

**Found by** a tester (a model).

**How it showed.** A restore was interrupted while it created buckets, and an import created the rest. Its repeat brought a deleted file back. A restore with a new state made a deleted bucket again, with all its files.

**Cause.** The state's note of an intent to create counted as the creation, and only the state was asked about deleted buckets.

**Fix.** Where the destination has marks, only the mark counts. The server refuses to begin the restore of a name that it has deleted, or may have, unless `--accept-revival` is given.

**Cost.** A cluster that was upgraded from 0.3.0 does not know its removals, so a restore into it needs `--accept-revival`.

**Test.** `TestARestoreTakesNoBucketForItsOwnThatItFailedToCreate` and `TestARestoreWithNoStateBringsNoDeletedBucketBack`.
