# A DeleteObjects that was given up at once deleted a later save

**Found by** a tester (a model). The Go client's call had a deadline of 20 ms, a relay held it for 75 ms, and the file was saved meanwhile. 10 of 12 were lost.

**Cause.** A call that is under 100 ms old, plus two usual commits, goes above whatever it finds, since its client can hardly have given up. A cancelled context does. Abort and the calls on buckets had the same hole.

**Fix.** The client does not return from such a call, while it is in doubt, until its date is 150 ms old. Servers allow a dated call 100 ms, however slow their commits are.
To take every dated call for late would need no wait, but the least skew would then refuse the DeleteObjects that follows a PUT.

**Cost.** A cancelled Abort, DeleteObjects or call on a bucket can return up to 150 ms late. A process that is killed cannot wait, so another's write within those 100 ms is not covered.

**Test.** `TestADatedWriteIsNotGivenUpWhileItCanPassForPrompt`, `TestSlowCommitsGiveADatedCallNoMoreTime`
