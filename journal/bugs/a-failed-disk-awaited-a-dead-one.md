# A failed disk's new group waited for a dead disk

**Found by** the simulator (`TestSeeds`, seed 1207). A server had lost one disk for good. Another failed until the next start, just as a group came to it, and a second holder then lost its disk. The group waited for a `salvage`, though the failed disk was back.

**Cause.** The inventory did not list the group yet, and the store named no disk for it. So its loss awaited every disk that was away. [K26](a-late-disk-awaited-a-dead-one.md) was the same mistake at a start.

**Fix.** The store also names the disks that have failed under a group. A reviewer (a model) saw that this would panic on a disk that was never loaded, which now has the zero mark.

**Cost.** None.

**Test.** `TestALostGroupNamesTheDiskThatFailed`, `TestADiskThatWasNeverLoadedHasTheZeroMark`
