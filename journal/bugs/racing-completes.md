# K41: racing Completes got 500

**Found by** an earlier developer (a model), who admitted it in the manual.

**How it showed.** One of two equal Completes got 500, and so did an Abort after a Complete's server had died.

**Cause.** Nobody could tell whether the holder of a claim had written the file.

**Fix.** The key now shows that, since the file's version lies above the claim.

**Test.** `TestAFailedCompleteLeavesItsRivalsClaim`, `TestAnAbortFindsTheFileOfACompleteThatDied`.
