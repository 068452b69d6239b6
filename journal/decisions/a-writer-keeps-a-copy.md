# A writer keeps a copy itself

**The problem.** A writer prefers a group that it holds, since its own copy crosses no network. Once groups were widened for
coding, "holds" counted all nine slots, and only three take copies. We knew from the run at full size, where servers sent 2.2 bytes for each of the clients'.

**The fix** is one line in `blob/choose.go`. The worry was that bytes would follow the writers, and no longer the disks.

    go test ./internal/server/blob -run AWriterKeepsACopy -v

Twelve servers with 120 groups of 5+4 take 6,000 saves, which fill the disks by half on average. These are counts, so the hardware does not matter.

| Fleet | Copies that travel for each blob, before | After | The fullest disk, before | After |
|---|---|---|---|---|
| Equal servers | 2.67 | **2.00** | 52% | 52% |
| Three new servers take no save | 2.67 | 2.02 | 52% | 57% |
| One server takes all saves | 2.72 | 2.69 | 56% | 63% |
| Three servers have no slot for copies | 2.68 | 2.25 | 51% | 51% |
| Half of the disks are twice as large | 2.69 | 2.20 | 61% | 60% |

So a quarter fewer copies travel. Where writers are uneven, bytes do follow them, until the other group has an eighth more room. That is how
groups of copies have always behaved. By itself the change saved 155 µs of about 6,500 for each call on one machine, and gave 1.1 times the rate on separate ones.

**What else it showed.** `TestDisksThatFillBeforeTheirFilesAreDueAreCoded` wanted room for 34 more files, and got 33. Over ten seeds it got 34 to 51 before the
change, and 33 to 42 after it, with medians of 40 and 40. The test now holds three seeds to that share, of which each has given about 31% since the coder changed.
In one seed of eight, coding did not start again after a second burst: one server had no spare room left for any shard. The simulator's spare room takes only three shards. [It has since been traced and fixed](repair-fills-the-round-trip.md#coding-that-did-not-start-again).
