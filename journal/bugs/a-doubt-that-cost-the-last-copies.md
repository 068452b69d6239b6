# A doubt let the standby delete its last copies

**Found by** a tester (a model).

**How it showed.** The primary's servers went back, which showed only as a doubt. A bucket then looked empty and was deleted, or a lifecycle rule expired the old bytes that were back. The standby followed, destroyed the only copies, and ended its doubt.

**Cause.** Only a break held back the deletion of a bucket. And during a doubt any newer record flowed, whatever it had replaced.

**Fix.** A deleted bucket in which the standby has files makes a doubt a break, and no doubt ends while one is left. A write with a condition names what it has replaced. If that is older than the standby's copy, the source had lost the copy's original, and that is a break too.

**The rule.** That fix looked only at the last write, so a second one with a condition hid the first: an expiry and then a create-if-absent, or two swaps. A doubt now lets a write take a copy only if it would have taken the original, and searches the whole lineage for that. The search ends at the resolved time. Otherwise a promoted site's own copy of a file, whose lineage is older, would pass for a loss.

**Turned down.** Holding every overwrite until `accept`, or taking a full lineage of 16 later writes for a loss. Either would stop a busy standby after each plain power cut.

**Cost.** A bucket that is emptied and deleted just before a power cut needs `accept`. A plain save or delete still replaces the copy during a doubt, as it would have replaced the lost file.

**Test.** `TestABucketWithFilesThatGoesDuringADoubtIsKept`, and `TestADoubtLetsNoLaterWriteHideALoss`. [Seams](a-write-that-hid-a-rollback.md) have since replaced the search of the lineage.
