# A door that follows the cores

**Problem.** A server bounded its calls in progress, by the size of their bodies. That counted waits for peers, so it refused beside idle cores. A listing weighed as much as a small read, so sixteen listers held up every team.

**Result.** It starts 8 units of work for each core in each pass over its sockets, in turns by bucket (`sys/turns`). A long call takes a turn for each 16 units. A surge is paced to the spare cores.
Starved peers no longer fail calls, and overload no longer favours reads. **The goals of 500 ms under overload and of twice the calm p99 beside a busy team are missed.**

## Figures

Four clusters ran at once on a 32-vCPU AMD EPYC VM, each on eight vCPUs with its data in memory: two of `2d3c90d5`, and two of this change. The new program also has the queues at peers, owners and disks, and direct reads.
Six servers had half a core each under overload, and one each beside a busy team. That team sent straight to all servers, beside 500 small calls a second in 100 other buckets, whose calm p99 was 4 to 7 ms.

| Case | Before | After |
|---|---|---|
| Three of twelve servers starved, at 80%: p99.9, ms | 2,321; 1,241 | 695; 851 |
| 125% through a gateway, 300 KB: share of capacity served | 1.08; 1.02 | 1.04; 1.01 |
| p99, ms | 817; 1,002 | 578; 726 |
| 200%: served | 1.02; 0.97 | 0.94; 0.96 |
| PUTs and GETs refused, % | 65 and 45; 65 and 47 | 54 and 55; 54 and 53 |
| Others' p99 beside 16 listers, ms | 139; 140 | 32; 35 |
| Pages a second | 462; 442 | 183; 173 |
| Beside 256 clients of 4 KiB | 28; 26 | 14; 9 |
| Their calls a second | 10,199; 8,547 | 3,377; 3,395 |
| Beside 256 clients of 300 KB | **10; 8** | 18; 18 |
| Their calls a second, and failures | 906, 9.5%; 710, 8.2% | 986, 1.4%; 1,040, 1.5% |
| Beside 16 clients of 64 MiB | 165; 228 | 32; 31 |
| The same on half a core, soon after those buckets were filled | 640; 668 | 201; 581 |
| Others' p99 in a flood's first second | 131 to 301 | 54 to 187 |
| A versioned key at twice its ceiling: share served | 0.86; 0.78 | 0.83; 0.81 |

These are of the door alone, before the other queues existed.

| Case | Before | After |
|---|---|---|
| Starved servers: calls that failed | 7.3% | 0 in three runs |
| 170% straight to the servers: p99 of PUTs at 300 KB, and at 4 KiB, s | 3.9, and 5.5 | 1.1 to 1.6, and 1.8 to 2.4 |
| The 12 s after a zone's pause at 70%: failed | 6.0% | 0, 2.2 and 3.5% |
| `baton-lab fleet local --rate 1000`: the servers' µs a call | 3,973 | 3,768 to 3,879 |

## What was tried

- **A count of runnable goroutines** was not built. It misses answers that lie unpolled, as the gateway's queue had found, so the door uses that queue's pass.
- **Work for each pass.** With 3, 8 and 32 a flood of 4 KiB got 13,700, 16,400 and 17,700 calls a second, and the others a p99 of 45, 53 and 69 ms.
- **Turns alone do not protect other teams.** That was the design's guess. Beside a flood of 300 KB their p99 went from 17 ms, with the old restraint, to between 103 and 239. Beside listers it stayed near 100. A call starts at once, and then waits for a full core at each step.
  So surges are still found, but by work, and paced by idle CPU and not by others' waits. Leaving 70, 45 and 30% of a lone core idle gave p99s of 11, 17 and 30 ms, and the flood 394, 930 and 1,234 calls a second. We took 45.
- **Ordering by finish time** makes a request wait in proportion to its size. Plain start-time order made a bucket that sent two large requests by chance wait 1.8 s in the model. A line may now lead by a quarter of the queue.
- **Refusing a queue that is no shorter than a second ago** would refuse clients that each wait for their answer. It must have grown.
- **[A gateway that refuses reads](../patches/a-gateway-that-refuses-reads.patch)** when its window's queue grows. At 4 KiB and 200%, refusing reads alone served 0.52 of capacity, since writes took their place.
  With writes refused too, and a gateway that is short of CPU excused, it refused nothing, and turns by bucket raised the p99 from 1.8 s to over 3. It was not kept.
- **The pools of DeleteObjects stay.** They bound tasks that no budget counts, and let calls finish before they are late. Removing them was not tried.

## When the work piles up at peers

An outside check put six servers on one core, under 1,800 clients that each write again at once, and paused, froze and cut the power of one server after another. Almost nothing finished, and the same happened with no faults.
The logs showed calls that passed the door in milliseconds, waited 1 to 3 s for every peer, and repeated their round trips for 20 s. A pass shows only that one process has caught up.

So once most peers have been over 200 ms late with queries for a second, each pass lasts longer by that lateness, up to 800 ms. Calls then start about as fast as they end, and nothing counts the calls in progress.

| Program, on a busy 32-vCPU VM | Successes in each 8 s from 32 to 72 s, for each run | The quiet bucket's spans of 8 s with none, to 80 s |
|---|---|---|
| `2d3c90d5` | 209 to 531 | 3 |
| The door alone | 0 to 436; 0 to 89 | 4; 8 |
| Backing off by answered queries only | 60 to 1,877; 49 to 1,450 | 3; 1 |
| Also by queries that time out at a peer which answers others (kept) | 737 to 1,412; 798 to 1,233; 677 to 987 | 0; 0; 0 |

A query times out after a second, so the answered ones hide the worst. Remembering them for 3 s also worked (556 to 1,318 in three runs), but lets a stall's late answers count for longer.
Going by the age of calls in progress was not built: it would have to tell slow clients and long calls from overload. Peers that are late only with syncs hold nothing back here, and have [their own queues](queues-behind-the-front-door.md).

## What stands in the way

- A gateway's window of reads hides an overload from the servers, which then see clients that wait for their answers.
- An overload takes 1 to 1.5 s to show, and a call that is refused may queue again at a second server.
- A step of a listing or of a blob runs for milliseconds, and Go's scheduler has no priorities. One such step already doubles a p99 of 5 ms.
- A download's size is not known at its turn, so a crowd has started before it is seen.
- A bucket whose large load is usual is no surge, and only takes its turns.

## A stall that passes for an overload

A queue that grows for a second is refused, also if it grows because the cores were taken away. One cure was tried for a few minutes: wait out, for up to 6 s, any span that serves under 0.9 of what the last span with an empty queue served.
It mended the two full stalls of `TestAStallRefusesNothingOfALoadThatFits`, and not the one at half speed. Calls at 1.25 of capacity then waited 1.6 s, and a backlog after late peers was refused for longer. It was dropped.
The door now has four rules (passes, growth, surges and late peers), which suggests that one of them is the wrong one. [Two of them were then replaced](a-door-that-goes-by-the-load.md).
