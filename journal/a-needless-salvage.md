# K44: a group waits for a needless salvage (open)

**Found by** a developer (a model), who admitted it in the manual. It follows two rebuilt indexes, or three starts on blank disks.

**Cause.** A rebuilt index cannot prove that it has found every piece, so each counts as a lost disk.

**Fix.** No safe one was found.

**Test.** `TestAGroupCompletesAfterTwoHoldersHaveRebuiltTheirIndexes` is expected to fail. The blank disks have no test.
