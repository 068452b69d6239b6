# Pacing background copies by the waits that requests see

## The problem
A move is ordered seconds or hours before its boundary, and its planned owners start copying at once. On 2 cores of a crowded VM,
`taskset -c 0,1 baton demo` showed waits of 2 to 4 s from the moment of the order, before any boundary or fault.

## Options
| Option | Why not, or why |
|---|---|
| A fixed rate limit | Too slow on a quiet cluster, too fast on a busy one, and one more setting. Not built. |
| Compare waits while copying with waits while not | A long copy never has a "while not". A server that is only being copied *from* does not know that it is. Not built. |
| A calm level that falls freely, and rises only while the background is at its least | Chosen. If waits stay high with the background at its least, the load itself has grown. |

A plain moving average as the calm level would have failed slowly: each minute it would accept 1.5 times the last minute's waits, until
nothing was paced. `TestALongCopyStaysPaced` runs ten minutes of fake time against that.

A newly added server has no requests of its own to go by, yet it copies the most. So every message carries its sender's strain, and a
server that copies obeys the worst that it hears.

## The first version did not help
Each task rested for 15 times as long as it had worked. But a server has 8 fetchers and a task for each source, and nine servers shared the
two cores: 144 tasks at a sixteenth each are still nine busy ones. And one page of 2,048 records, the whole route in that test, was a
single unit with no rest inside it. Now all of a server's tasks draw on one allowance, rest between batches of 2 MiB, and give way to a pull.

Two more costs turned up in measuring a loan, and by review:
- All three sources sent the same records at once, and the journal stored each copy: 104,392 entries and 1,171 MB for 60,000 records of
  737 MB. Pages now claim keys, and wait briefly for each other.
- One walk in key order served both repair and pre-copy. A missed third copy waited 47 s of simulated time behind another bucket's move
  (`TestRepairDoesNotWaitForAPreCopy`). They are two walks now.

## What it does not do
It cannot help when the requests alone are too many. At 70% of the capacity of those 2 cores, the storm pushed the cluster over and it did
not recover until the load stopped: waits of 30 to 60 s and 1,825 failed calls, though no wrong answer. Nothing limits how many requests
run at once, so hedges and retries multiply the work, and the pulls that would halve it starve. That needs admission control.
Compaction and the scrubber are not paced by waits either.
