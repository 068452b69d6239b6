# What the restores of 0.5.0 left behind

**Found by** the models that mended [histories](a-restore-that-guessed-at-histories.md) and [settings](a-restore-that-revived-settings.md), which left both open.

## A history that was written twice

**How it showed.** A comparison passed a key that had each version twice, or a deleted file as its current one.

**Cause.** It took the second run of versions for users' saves, from which nothing tells it apart.

**Fix.** In a bucket with the mark of 0.5.0, a comparison with that snapshot names a key that has one of the snapshot's noncurrent files more often than the snapshot does. It changes nothing.

**Cost.** It also names a key to which a user or a rewind has given an old file again.

**Test.** `TestAComparisonNamesAHistoryThatWasRestoredTwice`. Its bucket now has that mark.

## A removed rule that was forgotten

**How it showed.** In format 5, a restore forgot the removals under its bucket's name. After the upgrade, an import could still bring back a lifecycle rule that had been removed.

**Cause.** The config no longer has the removal.

**Fix.** The rise to format 6 counts the rules as removed for each bucket that a restore has created, and that has none.

**Cost.** Such a bucket's rules must be set by hand, also if its restore was under way during the upgrade. Its quota, CORS rules and tags can still be imported, since they delete nothing.

**Test.** `TestARemovalOutlastsARestoreOfFormat5`.
