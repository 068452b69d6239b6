# Two cuts that a start overlooked

A start that finds pieces beyond the end of a data file ends the disk's history, so that its groups count a fault. The simulator found two ways past that, once other changes had shifted its seeds. Both were old.

**A write in the middle.** The store looked at the file's size only before a write at its end. A write into a free extent beyond a cut made the file longer again, and the next start kept the rows of the pieces in the hole. Now every write looks first, which costs one `lseek`. The test is `TestAWriteInTheMiddleDoesNotHideACut`.

**A cut of only the last pieces.** A crash may tear the pieces of the last frame, so a start excused those. In one seed a cut took just such a piece, which had been acknowledged. The disk passed for whole, and the controller gave up on the member that had the other copy.
The machine's tip is set only after a sync, so it tells the two apart: a frame that it has reached was not torn. The test is `TestACutOfOnlyTheLastSyncedPieceDoesNotPassForATornWrite`.

**What is left.** A reboot forgets the tip. A cut of only the last frame's pieces then still passes for a torn write: the pieces are listed as lost and fetched again, but the disk counts no fault. An empty frame after a pause, as the record store writes, would narrow that to a moment. We did not build it.

## The opposite: a fault that was none

A holder dropped a group while one of its disks was away, and then joined the group again. The disk came back with a part that named the dropped one, so the store reported a loss.
That loss awaited a disk that had never left, and only a start struck such disks off. Beside one real fault, the group could not complete until the server restarted.

`healIfBack` now applies the start's rule as soon as the loss has had its epoch. Seed 4452 of `TestDisks` at `95cb1a92` failed, and passes with it. `TestADiskThatNamesADroppedPartIsNoFault` and `TestDisksThatFailInServiceStayFaults` hold both sides of it, each with a mutant.
