# After a rollback, the export dropped the key of a bucket whose name had been used before

**Found by** a tester (a model).

**How it showed.** A bucket was made, deleted and made again. After a snapshot it got a key, which was exported. Every machine went back, and `export --to` dropped the key from the file and exited 0.

**Cause.** A name stays among the cluster's removals after it has been made again. So the key seemed to have no right left, and the cluster did not count as lacking it.

**Fix.** [The export's check for rollbacks](rules-that-went-back-in-the-export.md) covers it: a cluster that has not been at the file's point must have every key of the file.

**Cost.** None of its own. An import gives no right to a name that was deleted here, so make such a key anew, and move the file away.

**Test.** `TestAnExportKeepsALostKeyOfABucketWhoseNameWasOnceDeleted`.
