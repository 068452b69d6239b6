# A write that fitted got 403, by the mean of two counts

**Found by** a tester (a model). Two owners had lost their link, one had missed two deletes, and the third was killed. After 2 s a write that fitted was refused for the quota, and so was every retry.

**Cause.** When owners still disagreed after 2 s, the doubt was dropped for refusals as well as for admissions.

**Fix.** A write is refused only if it does not fit by any of the counts. One that fits by some waits, and then gets 503.

A second tester (a model) showed that two counts can be too high alike, if each owner has missed a delete. Two counts that each lack a recent commit of the other now refuse nothing. After 5 s [no commit is recent](owners-that-missed-different-writes.md), and the false 403 stays.
So does one by three such counts, which a third tester (a model) showed with three cut links. No fix was tried: on a busy bucket every count usually lacks a commit, so the same rule would keep a full one from ever saying so.

**Cost.** That wait, of up to 20 s. With an owner down, a busy full bucket can be slower to answer 403.

**Test.** `TestAWriteThatMayFitIsNotRefusedForTheQuota`, `TestAWriteThatFitsOutlastsTwoCountsThatEachLackADelete`. `TestAWriteThatFitsOutlastsThreeCountsThatEachLackADelete` is expected to fail.
