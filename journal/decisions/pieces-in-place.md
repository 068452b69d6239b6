# A piece store that overwrites in place

**Problem.** The log of blobs wrote each byte 1.99 times under steady overwriting, and peaked at 1.48 times its live bytes, because compaction copies
what is still live ([compaction.md](compaction.md)). Blobs never change and are at most 1 MiB, so a freed place can simply be used again.
[The package](../../internal/store/pieces/doc.go) describes the result. All figures are from a 32-vCPU AMD EPYC VM with one virtio disk, ext4 and Linux 7.3, heavily shared with other work.

## One sync or two, and the page cache or O_DIRECT
Commit 75f8f64 has four variants, and a later one removes three.

- **One sync (chosen).** The log is a ring in the first data file, so one `fdatasync` covers a frame and its pieces. The price is that the last frame can
  reach the device without its pieces, so a start checks those. It cannot tell torn from rotten, so it lists either as lost.
- **Two syncs.** Pieces first, then the frame. It would need no such check.
- **O_DIRECT**, with 16 writes at a time.
- **Keep cached.** As chosen, but freed pages stay in the page cache. This was the first version.

Separate runs decided nothing: one sync lost to two in five of six comparisons, and one variant ranged from 226 to 539 MB/s. So the variants take 21 short
turns each in one process. Medians, for two runs of `go test ./internal/store/pieces -run '^$' -bench Variants -benchtime 1x -v` at that commit:

| MB/s | 1 caller | 32 callers | 32, and 3 reads for each put | CPU ms for each MB, 32 callers | bytes written for each, 32 callers |
|---|---|---|---|---|---|
| **Chosen** | 222; 389 | 1,030; 608 | 817; 523 | 1.47; 1.69 | 1.008; 1.009 |
| Two syncs | 172; 283 | 971; 550 | 733; 533 | 1.55; 1.75 | 1.008; 1.009 |
| O_DIRECT | 188; 347 | 1,068; 629 | 327; 309 | 1.48; 1.46 | 1.009; 1.008 |
| Keep cached | 259; 419 | 1,174; 685 | 975; 630 | 1.24; 1.27 | 1.454; 1.418 |

A second sync costs a lone caller a quarter, and many callers up to a tenth. O_DIRECT ties on writes and loses 41 to 60% once there are reads. That holds while the data fits in memory,
as it did here. **It was not measured with little memory**, where the page cache has no hits to offer and the choice could turn.

The surprise was the last column, which for a lone caller was over 8. The likely cause is large folios: the page cache keeps a large write in them, and counts a later write to
part of one as a write of it all. Taking freed pages and the log out of the cache, and turning read-ahead off, brought it to 1.01. How much of the excess
reached the device is not known, since the device was shared. Keeping them is 8 to 20% faster here, but only the chosen variant can be shown to write each byte once.

## How many extents
The allocator alone, at 95% full with log-normal sizes (`go test ./internal/store/pieces -run DoNotFragment -v`, with `maxExtents` and `capacity` edited):

| At most | extents for each piece | free extents, with 73,037 pieces | with 576,090 | length of the files ÷ pieces, with 73,037 |
|---|---|---|---|---|
| 1 | 1.00 | 7,599 | 34,138 | 1.021 |
| **2** | 1.07 | 7,116 | 26,048 | 1.014 |
| 4 | 1.27 | 4,159 | 19,714 | 1.011 |

Four was the first guess. It makes a quarter more seeks to save space that a hole does not take anyway. Free extents grow more slowly than pieces, since with only 257 sizes
an exact fit becomes likely. They do grow, and they are in memory. A first test on a disk of 64 MiB showed 158 free extents for 244 pieces, which says
nothing about a real disk, so it became two tests: this one, and one that a nearly full disk refuses no size.

## Reasoned, not measured
- **Names are only in headers.** Erasing a row from an LSM tree by a deadline means forcing compactions. With no name in the index or the log, punching the piece is all
  there is to do. The price is a read for each piece whose key a sweep needs. The bucket is in the index, so a deleted bucket needs none.
- **No time for each free extent.** Merging would mix the times. One pass over all free pages at half the deadline is simpler, and a start punches them all, which
  also covers bytes that were written and never logged.
- **Rows are keyed by the group's birth, not its number.** Dropping a group is then one row, and the group can start again while its old pieces are being freed.
- **A drop does not spoil the header.** That would be another write for each piece. So a rebuild must check every piece's bytes, and brings back dropped ones that are whole.
- **The watchdog counts its own ticks.** With elapsed time, a process that had been paused would condemn its disks.

## What the tests found
- The crash test, at its first run: a replay that freed the same page twice panicked, because recovery fed the allocator as a running store does.
- A disk that was 95% full refused a piece while its room lay in small free extents. The writer now punches them first.
- A blob whose id is all zeros made a listing start again for ever. That id is refused.
- The disk in memory was too kind for this store: a sync covered writes made while it waited, and of two unsynced writes to one place only the last could survive.

Thirteen rules were then broken one at a time with `go test -overlay`. Two faults passed: not writing the last frame's pieces again after a failed sync, and letting the log
overrun the index's last flush. Each now has a test that fails without its rule.
