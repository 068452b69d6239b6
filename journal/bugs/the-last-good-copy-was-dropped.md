# A returning holder dropped the last good copy (K32)

**Found by** a tester (a model). A blob had two copies, and a bit of one flipped. The other holder was given up, returned with its disk whole, and dropped the group. The simulator ended such runs as passes.

**Cause.** A complete epoch was taken for proof that the holders have every blob. It proves that only if nobody had a fault unseen.

**Fix.** One rule for every piece that no slot calls for, in `holder/surplus.go`: it goes once the holders show it, or its blob is proven dead. If a record names it, it is handed back first. The special cases for salvaged groups and rolled-back servers are gone. That also mends a salvage below format 3, which marked no group, so that disks which turned up later were erased. The simulator now runs on through such faults.

**Cost.** A former holder frees its space a page at a time, about a second later, and only while the holders answer. Pieces of files that were deleted while it was away stay until the sweep's test is possible, which is after the next renewal of their route.

**Test.** `TestAGivenUpMemberHandsBackTheLastCopy`, `TestAReturningMemberBringsBackNoDeadBlobAndKeepsWhatNobodyCanJudge`, and the seeds that reach "member done without beside an unseen fault".
