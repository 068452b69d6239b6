# A door that goes by the load, and by the others' waits

**Problem.** [The door that follows the cores](a-door-that-follows-the-cores.md) [broke the old door's bounds](../runs/the-old-doors-tests-on-the-new-door.md), and a bucket that suddenly became busy failed a sixth of its calls.

**Result.** No rule was added, and none could be dropped: late peers still lengthen the pass. Two rules now go by what 0.6.0 went by.

| Rule | It went by | It goes by |
|---|---|---|
| Refusal | A second's growth of the queue, which a stall also causes | Why the queue grows. If a rise of the load explains half of it, 0.7 s is enough. Otherwise it takes 6 s. What has queued by then is refused too. |
| Surges | Idle cores, with an escape after 1 s that let every large flood through | The other buckets' waits against their calm p98. That also sees peers, disks and CPU quotas. |

**The busy bucket was not the door's fault.** Its three owners really are overloaded for the 5 s of a split, and the client stayed with them. It now sends a call to one of twelve other servers once every owner has four times that one's calls in flight, and 16 more.

## Figures

Four clusters ran at once on a 32-vCPU AMD EPYC VM, each on eight vCPUs with its data in memory. Each cell has three runs. The columns come from different hours, and "before" is `97111c8a`.
[The scripts](../patches/floods-and-overloads.patch) use `shared/limits/lib.py`. The others send 500 calls of 4 KiB a second, with a calm p99 of 5 to 9 ms.

| Case | `a6fdd5b9` | Before | After |
|---|---|---|---|
| `3-hot-bucket`: failed, % | | 0; 19; 19 | 0; 0; 0 |
| Its p99, ms | | 1,272; 2,759; 2,209 | 185; 585; 547 |
| The same with the new door and the old client: failed, % | | | 15; 11; 13 |
| `1-starved`: failed, % | | 0 | 0; 0; 0 |
| The others' p99 beside 256 clients of 4 KiB, ms | about 10 | 7; 6; 7 | 11; 12; 11 |
| Beside 256 clients of 300 KB | 8; 9; 12 | 17; 16; 13 | 8; 9; 7 |
| Those clients' calls a second | 904 to 1,338, with 7 to 33% failed | about 1,100 | **484 to 584** |
| Beside 6,000 calls of 300 KB a second | about 10 | over 150, from a generator that the flood shared | 8; 8; 7 |
| Beside 3,000 clients of 4 KiB | | | 10; 11; 14 |
| 125% through a gateway: share of capacity served | 1.24; 0.97; 0.92 | 1.24; 1.02; 1.04 | 1.01; 0.93; 0.99 |
| p99 of PUTs, ms | 543; 790; 799 | 485 to 664 for all calls | 410; 440; 490 |
| 200%: served | 1.08; 1.09; 1.02 | 1.09; 1.14; 1.06 | 0.92; 0.99; 0.95 |
| p99 of PUTs, ms | 1,000; 1,028; 1,130 | 648 to 981 for all calls | 813; 917; 789 |
| PUTs and GETs refused, % | 61 and 43 | 46 and 47 | 52 and 54 |
| `2-recovery`, after a zone's pause: failed, % | | | 0; 0.2; 0 |
| Seconds until waits were normal | | | 0; **over 9**; 4 |

Six servers with `GOMAXPROCS=3` on one core of a crowded machine, under 1,800 writers, finished 4,074 to 5,642 writes in each 8 s, against 1,631 to 4,300 before. That is one run each.

At 200% the refusals used up their budget of 500 a second, came late, and so held the gateway's window. The budget is now 800. A last series had that, and the gateway's new pushes, on a host that held up the VM in five of six runs.
At 200% it served 0.97, **0.76** and 0.97, with p99s of 511, 769 and 420 ms. The 0.76 was the quiet run. Every server's queue then stood at 300 ms, as it did in one run of the program without this change; the cause is not known.
In that series the busy bucket failed 0.2, 0 and 0% of its calls, and 0.5, 0.2 and **22%** failed after the zone's pause, which was not run without this change.

## What was tried

- **A load has risen if it is 1.2 times the best rate lately served,** as in 0.6.0. A best rate is biased upwards by calls of unequal size, so 125% passed for a stall.
- **The server's own queue alone** misses an overload behind a gateway's window of reads: the p99 was 1 to 3.4 s, and 5.7 s behind a gateway of one core. A read's wait in the gateway now counts as part of the queue.
- **A calm p98 from the last 256 calls** took in the flood's onset, and then allowed five times the harm. It is now a low one among the longest waits of 32 batches.
- **Dropping an overload's backlog line by line** left the busy lines a lead of a quarter of the old queue, and a quiet bucket waited 80 ms. One seed hid this, and 20 showed it. A lead is now bounded at each turn.
- **Serving a surge in full if it asks for under twice its harmless rate** worked in the model, where that rate is 65% of capacity. On real servers it is 15 to 20%, so a bucket that fitted had 63 to 68% refused. The door now reckons from the share of the cores in use.
  Counting all of that share, 20 to 37% were still refused. It now counts what the surge has added.

## What stands in the way

- **A flood's first second.** A surge is not suspected below 100 units of work for each core, or every page of thumbnails would be one. That work takes the model 50 ms, which is 5% of a second. 0.6.0 missed this bound too.
- **Downloads.** A small call that falls in behind one waits for each of its steps. In the model the others' p98 is 1.9 times its level with downloads at 26% of capacity, and still 1.8 times at 11%.
- **A stall cannot be told from a lasting loss of capacity** but by waiting. So a cluster that has become too slow for its load keeps calls waiting for seconds before it refuses any.
- **A surge that fits** is held back for 6 s before it is served in full. One whose clients each wait for their answer stays at the harmless rate.
- With files of 4 KiB the gateway itself is the limit, and reads wait there for 1.4 to 2.8 s.
