# The mirror brought back a copy in doubt, and dropped protections

**Found by** testers (models).

**How it showed.** A run was cut short just after it had written a new file. An app deleted the file, and the next run copied it again and exited 0.
And a file under a legal hold, in a bucket with versions, arrived in a bucket where one DELETE destroyed it. Nothing was said.

**Cause.** "Perhaps sent, and now absent" counted as "never sent". And nothing looked at the source's versioning or locks.

**Fix.** A run keeps a checkpoint of each bucket's change feed, at most a minute old, and notes it with each new file. The next run reads the feed from there. It copies a file in doubt only if the feed resolves with no sign of it, and names the others as kept.
A bucket that the mirror has created gets its source's versioning. Any other bucket without it, and a source with object locks, fail each run until the operator accepts that.

**Rejected.** Naming every file in doubt would make each killed run, and each outage of the cluster, need `--accept-loss`.

**Cost.** A pass for each bucket and minute in which new files are copied. If the feed needs a resync, as after moves or a long wait, files in doubt need `--accept-loss`. So do those of a run of 0.5.0. Another store than Baton has no feed, and gets such files again.
A copy whose answer was lost is still not the mirror's own: the feed cannot tell it from an app's identical save.

**Test.** `TestADeletedCopyWhoseAnswerWasLostStaysDeleted`, `TestAFileInDoubtIsCopiedOnlyIfTheFeedShowsThatItWasNeverThere`, `TestLocksAreNamedUntilTheirLossIsAccepted`, `TestABucketKeepsVersionsIfItsSourceDoes`.
