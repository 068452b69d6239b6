# A drain could let go of a piece that nobody had judged

**Found by** that fix's author (a model). By reading: the fix that lets no drain wait for released blobs counted every undecided piece as harmless.

**Cause.** The judge did not tell owners that name no such blob from owners that had not answered.

**Fix.** Only a piece whose owners have answered is harmless.

**Test.** `TestAReturningMemberBringsBackNoDeadBlobAndKeepsWhatNobodyCanJudge`, with a stand-in for the judge.
