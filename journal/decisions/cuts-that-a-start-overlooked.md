# Cuts that a start overlooked

A start that finds a data file cut short ends the disk's history, so that its groups count a fault. Three cuts got past that. The simulator found the first two, and reading the second fix showed the third.

| Cut | Why it was overlooked | The fix that it had |
|---|---|---|
| One that a write in the middle follows | The write made the file longer again, and the start kept the rows of the pieces in the hole | An `lseek` before every write. A cut between the two calls still passed. |
| Of only the last frame's pieces | A power loss can undo a file's growth, so the start excused those pieces. The controller then gave up on the member with the other copy. | Ask the machine's tip whether the frame was synced |
| The same, and a reboot | A reboot forgets the tip | None |

All three have one cause: the start inferred the file's right length from where the pieces were.

## The rule

**Each frame records a length that was synced before the frame was written, and names no page beyond that length.** No power loss makes a file shorter than that, so a shorter file has been cut (`pieces/length.go`).

- The writer keeps a hole of 8 to 16 MiB after the last piece, with one `ftruncate` for each 8 MiB. The syncs of ordinary commits cover the new length before a piece needs it. Only a commit whose pieces outrun the hole syncs twice.
- No piece reaches the end of the file, so no piece restores the length after a cut. Only growth could, so the writer looks at the size before it grows a file, and until a frame has the new length.
- A start that finds a cut rebuilds the index, as for any index that it cannot trust. That drops the rows of pieces in holes, too.

This deleted `cut.go` (79 lines), the question to the tip, and the `lseek` of each write. It added `length.go` (120 lines).

| Option | Why not |
|---|---|
| An empty frame after a pause, as in the record store | It narrows the gap to a moment, by a timer |
| Sync the pieces, and then the frame | Two syncs for each put |
| Give each file its full 8 TiB at once | The simplest rule, but `cp`, `tar` and a rebuild would read terabytes of zeros |
| `fallocate` in place of a hole | It takes room that a full disk lacks, and the eraser would punch it again |

**Costs.** A start after a cut reads the whole disk, where it read only the index. A cut that takes only the hole counts as a fault too. A running store notices a cut at its next probe, within 2 s, and no longer at its next write.
Format 4 recorded the length before its sync. We first took its torn writes for cuts, but a site that lost power and then upgraded would have counted a fault on many disks at once. So a frame says which kind of length it has, and the first start after an upgrade still excuses the last frame's pieces.

**Tests.** `TestACutAtAnyPageIsNoticed`, `TestNoLaterPutHidesACut` and `TestNoPowerLossPassesForACut`. Six mutants each break one clause.

## The opposite: a fault that was none

A holder dropped a group while one of its disks was away, and then joined the group again. The disk came back with a part that named the dropped one, so the store reported a loss.
That loss awaited a disk that had never left, and only a start struck such disks off. Beside one real fault, the group could not complete until the server restarted.

`healIfBack` now applies the start's rule as soon as the loss has had its epoch. Seed 4452 of `TestDisks` at `95cb1a92` failed, and passes with it. `TestADiskThatNamesADroppedPartIsNoFault` and `TestDisksThatFailInServiceStayFaults` hold both sides of it, each with a mutant.
