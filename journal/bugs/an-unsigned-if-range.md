# An unsigned If-Range widened a signed range (K112)

**Found by** a tester (a model). The holder of a URL for seven bytes added `If-Range`, and got the whole file.

**Cause.** Only the host and `x-amz-*` headers had to be signed, and an `If-Range` that does not match cancels the range.

**Fix.** If `Range` is signed, `If-Range` must be too. The other unsigned conditions can only narrow an answer.

**Test.** `TestNoConditionOrRangeIsIgnored`.
