# Two equal Completes beside a save both failed

**Found by** a tester (a model). With no fault, a Complete, its repeat and a PUT of their key overlapped. In one round of eight a Complete got 500, and mostly neither got 200. [The fix for K56](a-complete-that-ran-twice.md) brought it in.

**Cause.** Once two attempts share a claim, neither knows whether the other has written the file, so a value above the claim ends the upload in doubt.

**Fix.** For a Complete with no condition it makes no difference: either way a concurrent write has replaced its file. The upload's tombstone keeps the claim's ETag, which shows that no Abort ended it.

**Cost.** Two more reads for such a Complete. An attempt that began after the PUT had announced itself can still get 500.

**Test.** `TestOfTwoEqualCompletesBesideASaveOneSucceeds`.
