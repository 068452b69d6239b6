# Two equal Completes beside a save both failed

**Found by** a tester (a model). With no fault, a Complete, its repeat and a PUT of their key overlapped. In one round of eight a Complete got 500, and mostly neither got 200. [The fix for K56](a-complete-that-ran-twice.md) brought it in.

**Cause.** Once two attempts share a claim, neither knows whether the other has written the file, so a value above the claim ends the upload in doubt.

**Fix.** For a Complete with no condition it makes no difference: either way a concurrent write has replaced its file. The upload's tombstone keeps the claim's ETag, which shows that no Abort ended it.

**Cost.** Two more reads for such a Complete.

**What is left.** An attempt that began after the PUT had announced itself, or that has a condition, can still get 500. Another tester (a model) saw that in 52 of 313 such races. The PUT has erased the only evidence of whether the other attempt wrote the file.

**Test.** `TestOfTwoEqualCompletesBesideASaveOneSucceeds`. `TestTwoEqualCompletesBesideASaveBothLearnTheirOutcome` is expected to fail.
