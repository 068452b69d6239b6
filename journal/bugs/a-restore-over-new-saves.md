# A restore overwrote new saves (K94)

**Found by** a tester (a model). Both of the manual's restores put the backup's bytes over files that users had saved since, and brought back files that they had deleted.

**Cause.** The copy was unconditional, and `baton import` let the teams in before it began.

**Fix.** `mirror --restore` writes with `If-None-Match: *`, and each file once. It cannot tell a deleted name from one that is yet to come, so it fills only buckets that it has created, to which no team has a key until the import. `mirror --lost` writes a file only while a read says that it is lost, with `If-Match` on its ETag, and only if the backup has that very version.

**Cost.** A restore refuses a bucket that it has not created. Deletes in one that it has [needed a fix of their own](a-delete-ahead-of-a-restore.md).

**Test.** `TestARestoreAndTheDailyBackupUndoNothing`, `TestLosingTwoZones`.
