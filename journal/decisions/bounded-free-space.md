# Free space that does not grow in memory

**Problem.** The piece store kept every free extent in two pairs of B-trees, and a start read them all. A million took 230 MB and a second, outside any budget.
A server with 100 million pieces has 4 to 25 million: up to 6 GB, and 25 s before it serves.

## What the index keeps
Applying an op must depend on the index alone, so that a replay gives the same result. With the trees gone, the index itself has to say whether an extent is free. Only the last row was built.

| | Taking or freeing an extent | Why not |
|---|---|---|
| A row for each free extent, as in format 2 | A seek for the row before it | Filling a disk leaves a run of deleted rows, one for each piece, and the seek walks over them all. |
| The same, never joined with the row before | Point reads to free, a seek to take | A row for each piece ever dropped, and nothing notices a double free. |
| A row for each used extent | A blind write | Finding holes reads a row for each piece, and nothing notices a page with two uses. |
| **A bitmap for each 4 MiB that has a piece** | One read and one write by key, of 128 bytes | |

The first start turns format 2's rows into bitmaps. It deletes the old rows last, so a crash only makes it begin again.

## What memory keeps
At most 32,768 cold extents and twice as many warm ones, which is about 7 MB for each disk.

- **Cold extents are a cache.** The smallest are forgotten. A put that would make a file longer first searches the next GiB of the map, so holes are still filled.
  It does not search while memory has every free page, which three sums tell exactly. A small store never searches.
- **Busy pages** are free in the index and yet in use: a reader may be in them, or they are written and not committed. They used to be wherever nobody looked. Now they are a set, which a search subtracts.
  One lock covers a commit with its change to that set. Without it a search could see a drop before its pin.
- **Too many warm extents** are punched, smallest first. The usual order, largest first, would have left the set full of extents that no piece fits.
  If drops outrun the eraser, their pages are left to the pass that a start makes anyway. Refusing drops was the other way to a hard bound, and a full disk needs its drops.

## Measurements
Three 4-vCPU AMD EPYC VMs with 16 GiB and ext4, each the owner of everything. One run, with the load on the first of them.

    baton bench --buckets 2000 --keys 1 --size 30KB --duration 1s --keep    # with --set split-ops=0; then wait 40 s
    baton-lab scale fill DIR --keys 50000 --pieces                          # on each, while it is stopped
    baton-lab scale read --keys 50000
    baton bench --buckets 2000 --keys 1 --size 30KB --rate 2000 --duration 8s

**The filled pieces are only rows.** They lie in 35 TB of sparse files and belong to no group, so nothing reads, compares or sweeps them. A free extent follows every fourth.

| Records, and pieces | 1 million | 100 million |
|---|---|---|
| Free extents | 250,000 | 25 million |
| Indexes of records and of pieces | | 9.3 and 5.0 GiB |
| `kill -9`, an emptied page cache, and a start: until ready; nine times | 0.26 to 0.77 s | 0.34 to 0.71 s |
| Peak memory after the reads and the load, on the three | 477 to 847 MiB | 685 to 747 MiB |
| Peak memory in the next four minutes | | 1,254 MiB, level after the first |
| p99.9 under the load | 11 ms | 297 ms just after the fill, and 18 ms half a minute later |

The level is what the caches and the collector's headroom allow at 16 GiB. The first load's tail was not explained; Pebble was probably still compacting the fill.

**What still grew** was the pass that punches every free page after a start, and now [only after a crash](#erasing-after-a-stop). It took two thirds of a core, and had not ended after 4¾ minutes. Under half of that was system calls.
Bounding it needs a durable note of where bytes may have been written and not logged, before they are written. That was not built.

The first fill ran out of disk at three times the index's size, since the index deletes no file before its first flush.

## Comparing and sweeping
Both go by cursors already. To check that, one of three servers was killed, missed 1,000 writes, and was started again, three times at each size
(17 KB files in tmpfs on a busy 32-vCPU VM, `--set grace=2s --set renew-every=10s`). In its first 35 s:

| Pieces that it holds | CPU, s | Bytes read, MB | Pieces fetched | Pieces swept |
|---|---|---|---|---|
| 3,000 to 5,000 | 1.3 to 1.6 | 56 to 64 | 1,000 | 4,454 to 4,533 |
| 206,000 to 208,000 | 1.6 to 1.7 | 68 to 80 | 1,000 | 4,853 to 5,096 |

About 3,500 of the swept are the slow pass, which tests 100 a second whatever the size.

## Erasing after a stop
A fleet that restarts several times a day paid for that pass each time. But a run that is stopped in good order knows what it leaves: its warm and busy pages, which are bounded.
It now syncs its holes and lists those pages in the file `unerased`, with its run and its last frame. A start that recovers to exactly that state punches only them, at once, and still asks the index whether each is free.
With 300 free extents and one unerased piece, a start punched 299 holes before, and punches one now (`TestAStartAfterAStopErasesOnlyWhatWasLeft`). The run with 25 million was not repeated.

**The whole pass remains** after a crash, a failed disk or a rebuild, and after a stop that cut such a pass short. The promise is therefore the same.
To spare a crash too, the log would have to name each region before a piece is written there. That puts a sync before writes to new regions, so it was not built.
