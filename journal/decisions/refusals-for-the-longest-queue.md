# Refusals for the longest queue

**Problem.** At twice the peak with files of 4 KiB, served calls had [a p99 of 4 to 5 s](../runs/the-goals-of-waits-and-cpu.md#overload-and-floods), where 0.4.0 had 2.5 s and the goal is 1 s.

**Result.** It is now 2.8 s, so **the goal is still missed**. Three other changes shorten it too, but each fails more calls after a hiccup, and none was kept.

## The two loads

Each cluster had three servers on two cores, with encrypted data in memory. Four clusters ran at once on an otherwise idle 32-vCPU AMD EPYC VM. Each set of runs had a VM of its own.

    taskset -c 2-6 ./baton-lab compare overload --repeats 1 --dir /dev/shm --duration 5s --size 4KiB \
      --scenarios twice 'b=BATON_UP=--servers=3 taskset -c 0,1 ./baton-lab start'

**The hiccup** shows what a change costs elsewhere. This load, of about two thirds of the peak, went through a gateway to servers with caches of 64 MiB. From 4 s on, eight busy loops shared the servers' cores for 4 s.

    baton bench --buckets 500 --keys 1 --size 300KB --puts 0.22 --new-keys 0.02 --rate 1200 --duration 22s

## The cause

The earlier guess was the queue that builds before the overload is known. But the p99 of each second stayed near 4 s long after that.
Reads and writes share one budget of refusals, and a request waits if that is spent. A long queue pays a quarter of the price, which is no use once a burst of reads has taken everything.
So we infer that the writes' queue gathered the clients' connections. It was not traced. Now a lane whose queue is short leaves the last 50 ms of the budget alone. The budget is no larger.

The two programs alternated three times, with two clusters for each load.

| | Before | With the reserve |
|---|---|---|
| p99 when served, ms | 6,953; 6,293; 4,418; 3,822; 3,873; 4,257 | 2,974; 3,055; 2,640; 3,061; 2,110; 2,349 |
| Served, % of the peak | 87; 94; 68; 67; 85; 70 | 72; 74; 71; 73; 83; 92 |
| p99 of `SlowDown`, ms | 381; 468; 169; 200; 142; 177 | 156; 154; 235; 206; 155; 140 |
| The hiccup's failed calls, of 26,400 | 4,533; 6,065; 1,655; 1,447; 1,463; 1,542 | 826; 1,371; 1,440; 1,661; 1,618; 1,168 |

The first two figures on the left are of the VM's first run, whose peak was a third lower. Six pairs side by side gave a smaller gain, though in every pair: 3.9 s (3.2 to 4.9) against 3.5 s (2.1 to 3.9).
What is left is mostly the first three seconds. Twice the peak at 300 KB, and floods, were not run with the reserve.

## What was not kept

All but the last row ran side by side, by [switches in one build](../patches/ways-to-shed.patch) on `a0b2c51d`. Their hiccup had `--rate 1300`.

| Change | p99 at 4 KiB, s | At 300 KB | The hiccup's failed calls | Its p99, s |
|---|---|---|---|---|
| None | 4.6; 4.4; 8.0 | 1.7; 1.5; 0.87 | 4,657; 2,326; 2,459 | 15; 5.8; 4.8 |
| A: [trim the queue](../patches/trim-the-queue.patch) at the onset | 2.0; 3.1; 1.8 | 0.87; 0.54; 0.45 | 5,917; 4,121; 2,830 | 10; 5.9; 3.7 |
| A and B: shed writes as soon as their lane is narrowed | 1.8; 2.7; 1.8, and on a second VM 2.7; 3.7; 3.8 | 0.55; 0.52; 0.39 | 5,983; 3,169; 3,500 | 6.5; 1.2; 1.7 |
| A, B, and trim whenever the queue takes 0.75 s | 1.9; 1.7; 1.3, but up to a third fewer were served | 0.55; 0.59; 0.38 | | |
| C: refuse the last in line, and not the newcomer | 6.3; 5.1; 7.3 on the second VM | | | |
| A, B and C | 4.7; 4.7; 3.4 on the second VM | | 6,266; 2,982; 2,891 | 5.5; 1.2; 1.1 |
| The reserve and [B](../patches/shed-narrowed-writes.patch), in eight runs that alternated with none | 2.0 (1.1 to 2.5), against 3.9 (3.5 to 5.2) | | 2,076 (1,346 to 2,950), against 1,311 (910 to 5,227) | 2.4, against 2.8 |

A and B trade waits for failures. The main job asks first for no failed call, so neither is in the product. C gained nothing, and lengthens the queue in `TestASlowServerRefusesMoreAndNotLaterOnceItsQueueIsLong`.

One more set gave the reserve to the writes whenever they were the slower lane. Its VM had 108 to 559 s stolen in each run, so it decides nothing.
There the hiccup's load was a lasting overload, and in two runs of three B cut its p99 from over 11 s to about 3 s. Two of its twelve checks were inconclusive at the read-back. Every other check of a hiccup found that the promises held.
