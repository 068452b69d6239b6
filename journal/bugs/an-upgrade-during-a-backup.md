# An upgrade during a backup kept a deleted bucket's files

**Found by** a tester (a model).

**How it showed.** A run that began on 0.3.0 named the files of a bucket that had been deleted before it, and failed.

**Cause.** With no point from its start, the run took a new server's answer for another cluster's.

**Fix.** A bucket that was already gone at the plan, which weighs whose word that is, needs no point.

**Cost.** None.

**Test.** `TestAnUpgradeDuringABackupKeepsNoDeletedBucketsFiles`.
