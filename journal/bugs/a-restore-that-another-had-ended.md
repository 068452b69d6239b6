# A running restore brought back files after another had ended it

**Found by** a tester (a model).

**How it showed.** While the main restore ran, a second one restored an urgent bucket and cleared its mark. The team deleted a file, and the main restore wrote it again.

**Cause.** The mark was read once, at the start, and the writes went by the bucket's name.

**Fix.** A restore's writes carry `x-baton-restore=fill` and the bucket's birth. The server refuses them at the gate before the commit, unless the latest config has that bucket with its mark. The end of a restore goes by the birth too.

**Cost.** One call to the control plane for each restored file and part, so a restore needs it throughout.

**Test.** `TestARunningRestoreUndoesNoDeleteOnceAnotherHasEndedIt`.
