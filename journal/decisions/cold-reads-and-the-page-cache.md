# Only reads that miss pass the page cache by

## The problem

Files and syncs took 440 µs of a PUT's CPU, and 327 of a cold GET of a coded file. A minimal cluster that uses O_DIRECT for everything needed 85 for that GET.
The plan was that all writes and cold reads would do the same, with Baton's own cache for the hot files. O_DIRECT had lost [twice](page-cache-or-direct.md) [before](pieces-in-place.md), but never with reads that miss.

## The variants

Commit b63ab5a0 has them, chosen by `PIECES_VARIANT`, and the next commit removes them. A piece follows its header at once, so a direct write copies it into aligned pages first.

A 32-vCPU AMD EPYC VM that ran nothing else, with one virtio disk and ext4. `baton bench --size 300KB` on `baton up --set grace=2s`, three runs of 7 s each. Except in the first row, the variants ran side by side on three cores each, with `BATON_CACHE=0`.
For cold reads, the data files were evicted every 20 ms. Cells are µs of CPU a call.

| | Page cache | Direct writes | Direct writes and reads | Direct reads of shards |
|---|---|---|---|---|
| 22% PUT on 8 cores, with Baton's cache | 2,636; 1,399; 1,387 | | 1,566; 1,490; 1,496 | |
| 22% PUT | 2,561; 1,935; 2,010 | 2,472; 2,151; 2,308 | 2,647; 2,292; 2,249 | |
| The same at 600 a second | 3,261; 2,900; 3,048 | | 3,241; 2,981; 2,979 | |
| Cold GET at 5+4, twelve servers | 3,110; 3,310; 3,200 | | | 3,101; 2,846; 2,789 |

The first run of each is on memory that the VM had never touched, which the page cache pays for. After that, direct writes cost 11 to 15% more, and in the first row the median PUT took 60 ms for 40. At 600 a second they were level, and their p99.9 was a fifth shorter.

**Direct writes lost.** In a profile on Linux 7.3, writing and syncing took 5.8% of the CPU through the cache, and as much as 8.4% of that total when direct. ext4 caches a large write in large folios, which makes that cheap. A direct write must still copy, then pins its pages, and sleeps once more. A kernel without large folios may judge otherwise, and we had none to try.
So nothing is written directly, and no write can touch a neighbour's bytes in a new way.

## Two traps in direct reads

**They hold up writes.** On ext4 a direct read shares the file's lock until the device answers, and a cached write needs that lock alone. `BenchmarkPutsBesideColdReads` writes batches of 16 shards beside 16 readers. Three runs on four cores of a busy machine of the same kind:

| Reads are direct | ms for a batch | µs of CPU for each read |
|---|---|---|
| Never | 4.6; 4.3; 4.9 | 112; 105; 106 |
| Always | 27; 34; 19 | 87; 92; 68 |
| Unless the writer is writing | 5.6; 4.1; 7.5 | 70; 43; 58 |
| **Unless a change is queued** | 4.5; 4.9; 4.3 | 60; 70; 53 |

The store waits only for queued puts, since nobody is in a hurry for a drop. We also tried Linux's native asynchronous reads, which give up the lock once they are submitted. With no pause between batches they took 13 to 19 ms, where the cache took 4 to 5, and saved no CPU. That code was not kept.

**They lose the hits.** A cluster whose files fit in memory would go to the device for every shard.

| How to tell a hit from a miss | Why not |
|---|---|
| Shards are cold, and copies are not | It is wrong for a small cluster, and for one that codes nothing. |
| `cachestat` or `mincore` before each read | The first needs Linux 6.5, and a filter of system calls may kill the process for either. |
| `RWF_NOWAIT`, and then a direct read | The refused read has begun to fill the cache already. |
| **One read in 16 asks with `RWF_NOWAIT`, and the others follow the last 32 answers** | |

A file system that cannot answer, such as tmpfs, never shows a miss, and is read as before. One that refuses the direct read gets it again through the cache. The samples bring the hottest pieces into the cache.

The result on whole clusters, one after another on three cores of the busy machine. µs of CPU for a GET at 5+4, with `BATON_CACHE=0`:

| | Always cached | Always direct | **Sampled** |
|---|---|---|---|
| The shards are in the page cache | 1,778; 2,024; 1,800 | 2,547; 2,341; 2,231 | 1,733; 2,046; 1,904 |
| They are evicted | 2,893; 2,604; 3,071 | | 2,631; 2,479; 2,183 |

What is left of the second row, in one profile: 12.5% is the kernel's reading, of which nearly half is notifying the virtual device and sleeping. Checksums are 2.6%, the lookup 0.9% and sampling 0.5%.

## What it costs

- A disk takes about 320 reads to notice that they miss. A cache that is empty after a reboot fills 16 times more slowly, until over a third of the samples hit.
- A disk that always has a put queued gains nothing. That was nearly so for twelve saturated servers on three cores, with 22% PUTs.
- One more descriptor for each data file, and about 110 lines.
- XFS, ZFS and btrfs were not measured.
