# A power cut made a server forget its mounts

**Found by** a tester (a model).

**How it showed.** The power failed as a disk was added, a further disk did not mount afterwards, and the server wrote pieces beneath its mount point.

**Cause.** `mounts.json` was overwritten in place, and a damaged one counts as empty.

**Fix.** It is replaced by a rename. A full disk keeps its old list until a later start.

**Cost.** None.

**Test.** `TestTheListOfMountsIsReplacedAndNotOverwritten`.
