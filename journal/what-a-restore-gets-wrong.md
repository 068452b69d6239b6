# What a restore and an import still get wrong (open)

**Found by** two testers (models).

**How it showed.** After a salvage had put files back to older versions, `mirror --restore` succeeded and restored none. `import` brought back a quota, CORS rules and a bucket that had been removed. `mirror --lost` got 403 for a multipart file in a nearly full bucket.

**Cause.** A restore takes whatever is there for newer than the backup. An import cannot tell what was removed from what was never set. A lost file and its new parts both count against the quota.

**Fix.** None. The manual states each.

**Test.** `TestARestoreReplacesOrNamesAVersionThatASalvageHasUndone` and `TestAnImportBringsBackNothingThatWasRemoved` are expected to fail. The quota has no test.
