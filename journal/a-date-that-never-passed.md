# After an undelete, a file failed conditions on its own date

**Found by** a tester (a model), with `writes/02`. `If-Unmodified-Since` with the file's `Last-Modified` got 412 for ever. No release had the bug.

**Cause.** [The fix for `versions/03`](names-that-proved-sameness.md) had conditions go by the time of the removal, which no client can learn.

**Fix.** A version's own date passes. A removal marks an heir that shares its second with the removed version.

**Not used.** Showing the time of the removal as `Last-Modified`. S3 does not, and listings would disagree.

**Left.** A version that shares its second with the one before it, and is removed while noncurrent, leaves no mark. If the older one becomes current, that date passes.

**Tests.** `TestARemovedVersionIsNotRevalidated`, `TestARemovedVersionOfItsHeirsSecondIsNotRevalidated`.
