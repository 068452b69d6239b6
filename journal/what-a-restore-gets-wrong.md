# What a restore and an import still get wrong (open)

**Found by** two testers (models).

**How it showed.** `import` brought back a quota, CORS rules and a bucket that had been removed. `mirror --lost` got 403 for a multipart file in a nearly full bucket.

**Cause.** An import cannot tell what was removed from what was never set. A lost file and its new parts both count against the quota.

**Fix.** None. The manual states each.

**Test.** `TestAnImportBringsBackNothingThatWasRemoved` is expected to fail. The quota has no test.
