# Shedding load when a refusal is not cheap

## The problem
Past its capacity a server took on every request. With 300 KB files at twice the peak, goodput fell to half, the p99 wait was 19 s and calls
failed. The goals were 90% of the peak at twice the peak, quick 503s, no refusal at 70% through any hiccup, and a noisy bucket that at most doubles
the others' p99.

All runs are three servers on 2 cores of a 32-vCPU AMD EPYC VM, with the generator on other cores. The machine was crowded, and one binary's peak
varied by a fifth from run to run. [docs/overload.md](../docs/overload.md#figures) has the command.

## Telling overload from a hiccup
| Option | Why not, or why |
|---|---|
| Refuse when the queue has stood for 100 ms, as CoDel does | At 70%, a stall of 1 s leaves a queue for 2.3 s. Not built. |
| Lower the limit when waits rise | A handover raises waits too, and would shrink the limit just when it is needed. Not built. |
| Refuse when the queue grows | It also grows while a handover takes the capacity. The first version did this slowly enough to be safe, 1.6 s at twice the capacity, and by then the generator had opened 16,000 connections. |
| Compare the load with the peak that the server has lately served | Chosen. In a hiccup the capacity falls and the load does not rise, so a rise can be acted on in a third of a second. |

A count of 512, below which nothing is refused, makes the promise to closed loops true without depending on any of that.

## The wrong guess: that refusing is what saves goodput
A refusal costs about 32 µs, half in system calls and most of the rest in `net/http`. A 4 KiB request costs about 105. If every excess request is refused
at twice the capacity, goodput is at most (105 - 2 × 32) / (105 - 32), or 56%. Reaching 90% would take a refusal of under 10 µs, which is less than
its two system calls cost. We did not work this out in full until the gate had lost to no gate at all:

| Goodput at twice the peak, 4 KiB, one or two runs each | 4,096 connections | 16,384 connections |
|---|---|---|
| No gate: the excess waits, and holds the client's connections | 100% | 82%, with a p99 of 3 s |
| Refuse all of the excess at once | 82% | 46% |
| The same, but delay refusals past 500 a second for each core by 0.5 s (commit 6919cb0) | 81%; 85% | 32%; 34% |
| Refuse within a budget, and let the rest wait (commit 61fbae0) | 92% | 73%, with a p99 of 1.6 s |

The last row is one good run: three more gave 81 to 84% and 66 to 78%, level with no gate at a third of its p99 with 16,384 connections. The goal of 90% is missed at 4 KiB.

Delaying a refusal only adds connections: it is paid for all the same. Waiting is free, and HTTP/1.1 turns it into back-pressure. So small requests are
mostly held back and partly refused, which still tells a client to slow down. Large requests fit in the budget, and their excess is refused at once.
The cheapest refusal is one that the client makes, so the Go client throttles itself.

We also considered reading refused requests straight from the socket, below `net/http`. It would save about 12 µs, still miss the goal, and add a second
HTTP parser whose disagreement with the first could cut bytes out of an upload.

## How many run at once
At 300 KB, 43 requests for each server gave 25% more than 128 did, so the limit was first 32 on two cores. With other work on the disk, the peak then
fell to a third. We put that down to PUTs filling every place while they waited for their sync, and did not confirm it. Later changes to the data path removed the loss at
128, so the limit is at least that.

A limit alone lets two dead owners, or a few hundred slow clients, hold every place. Releasing the place around each read of a body would cover only the
clients. A tenure covers both. It is a multiple of the mean so that it cannot let in more than the server completes.

## The noisy bucket
A fair queue does not help: with 256 noisy clients and no gate, nothing queued, and the others' median still rose from 1.2 to 15 ms, inside the server. Only running
less of the noisy bucket helps, and that leaves cores idle. It would also lengthen the hottest bucket's waits after every hiccup. So there is one queue in order of
arrival, and a second only for a bucket that is seen to do harm.

Restraint pulls against "never refuse at 70%": a bucket with most of the load is also dominant during a handover, when the others' waits rise for another reason.
The rule is that restraint may delay but yields before it would refuse, unless the load is above the server's peak. Four things went wrong on the way:

- A flood that had used up its client's connections looked like a modest load, and was let go. The others' p99 stayed 43 times higher. Now only a backlog
  that grows *while* the load is within capacity counts.
- One 300 KB request at a time on each of three servers was still 58% of two cores, and the others' p99 was 3 to 4 times higher. The allowance now goes below one.
- Halving on any judgment over 1.25 times the usual wait would, by chance alone, have kept an innocent bucket restrained. This was found by reading, not by a run.
- The usual wait fell so slowly after a busy spell that, 7 s after the files were preloaded, the others' p99 at 300 KB settled at 3 to 4 times its level. It now falls four times as fast,
  and the median run gave 1.4.

The first second is the weak point: the noisy bucket's first 128 requests are running before it is recognized.

## A hot key
No change was needed. A key has no lock, writes to it share a sync like any others, and its bytes are cached. A read that races a write commits it first, so
the p99 of reads of a key written 1,000 times a second is that of a write.
