# A backup that was cut short failed for good in a bucket that was made by hand

**Found by** a tester (a model).

**How it showed.** The vault's bucket was made by hand, as for versioning. A backup was stopped, and a file that it had been copying was deleted. Every later run kept that file and failed.

**Cause.** Only a bucket that the state had created counted as one whose whole past it knew.

**Fix.** So does one that it has found empty.

**Cost.** One more listing call in each run for any other bucket. There, such a file still needs `--accept-loss`.

**Test.** `TestABackupThatWasCutShortSucceedsInABucketThatWasMadeByHand`.
