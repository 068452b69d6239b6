# After an undelete, a file failed conditions on its own date

**Found by** a tester (a model), with `writes/02`. `If-Unmodified-Since` with the file's `Last-Modified` got 412 for ever. No release had the bug.

**Cause.** [The fix for `versions/03`](names-that-proved-sameness.md) had conditions go by the time of the removal, which no client can learn.

**Fix.** A version's own date passes. A removal marks an heir that shares its second with the removed version.

**Not used.** Showing the time of the removal as `Last-Modified`. S3 does not, and listings would disagree.

**A second bug.** A version that shared its second with the one before it, and was removed while noncurrent, left no mark. If the older one became current, that date passed. A save now marks the row that it carries. A read by a version's id goes by no mark, since its file is always the same.

**A third.** A file that was deleted and saved again within its second had no mark, if both the marker and that save went while noncurrent. To mark it at the delete would bring the first bug back. From format 6 its row says when it was replaced, so a removal marks an heir that was replaced within its second by a version that has gone already. `TestAFileThatWasDeletedAndSavedInItsSecondIsNotRevalidated`

**Left.** Older rows say neither. To mark them all would bring the first bug back for every undelete of an old file.

**Tests.** `TestARemovedVersionIsNotRevalidated`, `TestARemovedVersionOfItsHeirsSecondIsNotRevalidated`, `TestAVersionThatIsCurrentAgainKnowsThatItSharedItsSecond`.
