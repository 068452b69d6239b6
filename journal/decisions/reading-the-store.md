# Reading the store and its checkers

The simulator switches tasks only where they block, and has no Pebble. So once the store had gained a row cache and an in-memory tail
of the change log, a model that had not written them read the store, the checker, the load generator and the simulator line by line.

## The guess that was wrong
The caches were the suspects, and nothing was found in them. Nor did 72 s of real threads under the race detector find anything: six writers,
three readers, voids and compaction, with the tail compared with the table throughout (372,000 reads, 44,000 changes, 5,000 voids).
`TestTheCachesKeepUpWithAWriter` keeps a small form of it.

## In the store
**A write could overtake one that Close had given up.** An owner queues a fence and then a promise or a commit, and waits only for the
second, since batches take effect in order. On a device with no room, Close failed the waiting group and went on with the queue. A barrier
behind it needs no room, and a small batch may fit in what is already allocated, so both succeeded with the fence unwritten. The simulator
kills servers and never closes them, so it could not see this. Now the lane fails all that is queued, and takes no more.

**A record could be stored and never read again.** The codec decodes lists of up to 16,384. `Submit` held blobs and headers to that, but not
parts or lineage. Such a record stopped the store as corrupt. No client could send one, since S3 allows 10,000 parts.

## Checks that were too kind
Each was shown by breaking the product on purpose and running the default 400 seeds.

| The product was made to | Before | Now |
|---|---|---|
| Exit when its disk is full | Excused as a fault of the disk; a drill hung at seed 362 | Seed 7. It is the mutant `full-disk-stops-the-server`. |
| Refuse one write in ten with `NoSuchBucket` | Counted as an answer; a drill hung at seed 190 | Seed 2 |
| Return pages of a listing that never move on | Passed | Seed 10 |

The product passes 6,000 seeds under the stricter checks.

The load generator compared a download in runs of 320 KiB, and skipped a run that broke off. For 4 KiB and 300 KB files that is the whole
body, so wrong bytes followed by a broken connection were only a retry. It now compares what arrived.

## Left
- A part's acknowledgement is not held to the `synced` check. The `bytes` check covers it once a file names the part.
- No phase of the simulation requires a listing to be answered in time.
- `EDQUOT` from a segment is a failed write, so the server exits where `ENOSPC` would make it wait.
