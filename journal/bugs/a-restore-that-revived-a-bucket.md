# A repeated restore brought a deleted bucket back

**Found by** a tester (a model). A restored bucket was emptied and deleted. The same restore, run again, made it and filled it.

**Cause.** The restore's notes were kept under the bucket's birth, so a missing bucket had none.

**Fix.** It also notes the name of each bucket that it has created, and refuses to create it again.

**Test.** `TestARepeatedRestoreBringsNoDeletedBucketBack`.
