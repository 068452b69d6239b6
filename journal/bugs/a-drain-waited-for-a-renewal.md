# A drain under overwrites waited for the hourly renewal

**Found by** a tester (a model), in the fix of [K67](draining-a-salvaged-server.md). It was never released.

**How it showed.** With no fault, a drain stayed at 100% for up to an hour.

**Cause.** A blob that is released after a server has left its group stays there until the owners prove it dead, which needs a new floor. The drain waited for every surplus piece.

**Fix.** A piece holds up no drain once every holder has answered without it, and no record has been found to name it. The server still keeps it until the proof. After a salvage every piece counts.

**Test.** `TestAReturningMemberBringsBackNoDeadBlobAndKeepsWhatNobodyCanJudge`.
