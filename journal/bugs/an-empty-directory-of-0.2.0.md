# One start of 0.2.0 made an empty directory a stranger's (K132)

**Found by** a tester (a model). This release then refused it as another cluster's.

**Cause.** The name that 0.2.0 leaves was taken for proof of pieces.

**Fix.** A folder whose data files end with the log has never had a piece, and is taken.

**Test.** `TestFoldersThatNothingElseVouchesFor`, `TestAFolderIsUnusedUntilItTakesAPiece`.
