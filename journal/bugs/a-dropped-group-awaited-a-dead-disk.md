# A dropped group awaited a dead disk

**Found by** seed 4717 of `TestDisks`, in CI. It has the cause of [seed 777](../decisions/three-seeds-beyond-ci.md#777-a-retired-disk-that-is-missing) (B87).

**How it showed.** A group never completed, and waited for a salvage, though every holder had every blob.

**Cause.** The stored inventory lags by a second. If it shows a group on a disk that no longer has it, the group was either dropped or moved.
A start with any disk missing took it to have moved, and awaited every disk that had ever gone and not returned.
One of those had been cut short long before, so it could never return. Another holder then lost a disk, and that made two faults.

**Fix.** The mover starts only once the run has stored its inventory, so pieces move only between disks that the stored inventory shows in use.
`loseMoved` awaits just those of them that are now missing. With none missing, the group was dropped, and nothing is lost.
A store that opens may drop a part before that save, but only an empty one.

**Wrong guesses.** The simulator's budget of faults seemed to blame, since the cut disk was still away when the second server lost its own.
Narrowing the budget would have hidden the same stall after a disk that is gone for good. Keeping the empty part at `Open` would have mended this seed alone.

**Cost.** None.

**Tests.** `TestADiskThatWasOutOfUseIsNotAwaitedForADroppedGroup` failed for a retired disk and for a missing one. It replaces the expected failure of seed 777, and also checks before the disk is back.
The mutants are `dropped-group-awaits-an-unused-disk` and `moved-group-goes-unnoticed`.
