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

## At 70% of capacity on two cores
`taskset -c 0,1 baton demo --share 0.7`, on two cores of a 32-vCPU AMD EPYC VM that other work shared. The first row ran while that was far
more crowded, so some of the gain below it is the machine's.

| Version | Requests a second | Failed calls | Settled after | Longest that a key went unanswered |
|---|---|---|---|---|
| Each task rests by itself | 1,023 | 1,825 | 61 s | 57 s |
| One allowance, two runs | 1,809; 1,875 | 0; 0 | 4.0 s; 11.1 s | 3.5 s; 5.3 s |
| The same, with a gate of 16 queries at a time and a hedge that adapts (commit 8dc176f), one run | 1,724 | 0 | 4.6 s | 23.8 s |

The guess was that requests in flight starve the pulls and set off hedges, so that a queue in front of the queries would help. It made the
waits far worse. The likely reason is that each server has its own queue while all share the cores, so the busiest queue gets no more CPU than the rest;
that was not confirmed. It was removed. Nothing sheds load yet, and compaction and the scrubber are not paced by waits.

Later work on the tail changed the pacer's steps and paced the pulls too: see [the tail of a storm](the-tail-of-a-storm.md).
