# Shedding load when a refusal is not cheap

## The problem
Past its capacity a server took on every request. With 300 KB files at twice the peak, goodput fell to half, the p99 wait was 19 s and calls
failed. The goals were 90% of the peak at twice the peak, quick 503s, no refusal at 70% through any hiccup, and a noisy bucket that at most doubles
the others' p99.

All runs are three servers on 2 cores of a 32-vCPU AMD EPYC VM, with the generator on other cores. The machine was crowded, and one binary's peak
varied by a fifth from run to run. [The past runs](../runs/runs-on-one-machine.md#overload) have the command.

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

Refusals are not most of what is left. With none at all, a request took 83 to 96 µs with 384 clients, and 100 with 1,400 or 4,096. The largest difference in the profiles was
the regrowing of goroutines' stacks, at under 4%. Serving the newest request first would keep fewer connections busy, but the oldest would wait seconds for their refusal. Not built.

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
The first rule was that restraint may delay but yields before it would refuse, unless the load is above the server's peak. Four things went wrong on the way:

- A flood that had used up its client's connections looked like a modest load, and was let go. The others' p99 stayed 43 times higher. Now only a backlog
  that grows *while* the load is within capacity counts.
- One 300 KB request at a time on each of three servers was still 58% of two cores, and the others' p99 was 3 to 4 times higher. The allowance now goes below one.
- Halving on any judgment over 1.25 times the usual wait would, by chance alone, have kept an innocent bucket restrained. This was found by reading, not by a run.
- The usual wait fell so slowly after a busy spell that, 7 s after the files were preloaded, the others' p99 at 300 KB settled at 3 to 4 times its level. It now falls four times as fast,
  and the median run gave 1.4.

### Restraining before harm is seen
The p99 of 8 s allows 80 ms of harm, and harm took 150 to 600 ms to see (commit 2f894a2). So a bucket that surges is now restrained at its eighth running request, and
its allowance doubles until the others feel it. A fixed cap for every bucket would need no detection, but one 300 KB request at a time is already too many, and a bucket that is alone needs over 100.

These runs and the rest of this section had their data in memory. The builds ran alternately, three times each; the figure is the others' p99 after the onset, as a multiple.

| Size, noise | After harm is seen | On suspicion |
|---|---|---|
| 4 KiB, 256 clients | 4.5 (4.4 to 4.5) | 1.3 (1.2 to 1.3) |
| 4 KiB, twice the peak | 38 (33 to 65) | 2.0 (1.4 to 3.0) |
| 300 KB, 256 clients | 26 (5 to 29) | 1.3 (1.3 to 1.9) |
| 300 KB, twice the peak | 72 (71 to 75) | 1.6 (1.5 to 2.7) |

The 4 KiB rows are from before the last fix below. With `--duration 5s`, which weighs the onset more, the 4 KiB flood gave 3.4 and 4.9. We put what remains down to accepting 4,096 connections, and did not confirm it.
A trace showed no restraint at all under the defaults of `baton bench`, or in `baton demo --share 0.7`, which refused nothing.

### The runs that never recovered
In one run of three at 300 KB the others' p99 never came down. We guessed that the usual wait had drifted up. Tracing each server's state at every tick showed that
to be the mildest of three causes. The first runs left no trace, so we cannot say which they met.

| Cause | The others' p99 | Fix |
|---|---|---|
| One server took the flood for a load that fits, and yielded. It could serve it with the cores that the other two had freed, and serving it raised its peak. | 20 to 66 times | Yield only to a load that has not doubled since before the restraint. Once the allowance is full, the peak is measured afresh. |
| The bucket's running requests dipped under 4 every few ticks. That restarted the count of three ticks, and let its own waits raise the usual one. | 3.4 times | A tick that misses takes one off the count. |
| A quiet bucket had the noisy one's 12-bit hash, and queued with it. We inferred this: 1 call in 24 had the noisy bucket's waits, which is one bucket of eight on one server of three. With 5,000 buckets, most restraints would have caught one. | 150 times | Restraint goes by 64 bits. |

The first fix has a price: a bucket that jumps to a load which the server could carry, but only by slowing the others, is no longer served in full.
We tried to keep that by also yielding when four fifths of the load was being served. In the model that latched in the same way, at 30 times. Dividing the allowance by
the harm, and not always by two, serves such a bucket in full where that costs the others little.

Other seeds of the model showed that half speed for 2 s at 70% could be refused: the peak decayed until the same load looked like a rise. It now stands still while the queue is long.
Of 30 seeds, one still refuses 133 requests after a pause of 12 s, as it did before, and in one the others' p99 is 6 times higher under a flood that would fit.

## A hot key
No change was needed. A key has no lock, writes to it share a sync like any others, and its bytes are cached. A read that races a write commits it first, so
the p99 of reads of a key written 1,000 times a second is that of a write.

## With no admission at all
A build that admits everything was measured with `compare overload`, on 2 cores of a crowded 32-vCPU AMD EPYC VM; medians of three runs. At twice the peak it kept 84% of its goodput at 4 KiB with 4,096
connections, and 68% with 16,384 (p99 4.6 s). At 300 KB it kept 106%, but its p99 was 18 s, a server held 2.7 GB, and 277 calls failed. A noisy bucket raised the others' p99
17 times (4 KiB, 256 clients), 143 times (4 KiB, a flood), 40 times and 829 times (the same at 300 KB).
