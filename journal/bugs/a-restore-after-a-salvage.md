# A restore succeeded, and left what a salvage had undone

**Found by** a tester (a model). A salvage had put files back to older versions. `mirror --restore` restored none of them, and succeeded.

**Cause.** A restore took whatever the destination has for newer than the backup. After a salvage that is untrue.

**Fix.** In a cluster that has been salvaged, a file that differs from the backup's passes only if it is sure to be newer: its age is at least 8 s less than that of the backup's copy. Each age is by its own store's clock.
Any other is named, and the run fails. It is not replaced, since it may have been saved while the backup was copying it. What a restore remembers of a file holds only until the next salvage.

**Cost.** Two HEADs for each file that is there already, and a ListBuckets for each that is in doubt.

**Test.** `TestARestoreNamesAVersionThatASalvageHasUndone`.
