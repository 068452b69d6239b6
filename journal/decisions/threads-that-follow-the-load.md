# Threads that follow the load

## The problem

At 70% load, scheduling and the runtime's monitor took 1,040 of a call's 5,710 µs. While Go has an idle processor, it wakes a thread for every goroutine that becomes ready. That thread mostly finds nothing, or takes the work to a core whose cache is cold.
Removing hand-offs between goroutines had [gained nothing three times](what-a-call-costs.md). Setting `GOMAXPROCS` by the load had [twice](what-a-gateway-costs.md) been [left unbuilt](what-an-operation-costs.md), since no fixed threshold suited every load.

**Method.** A 32-vCPU AMD EPYC VM ran three servers on seven cores each and a gateway on eight. The load was open, with 22% PUTs. 5,700 calls a second give each server a real one's 1,900.
[This patch](../patches/threads-in-turns.patch) has the switches and the script. From the second table on, the variants took turns of 0.9 s within one run, in a random order, five to seven each. Cells are medians of the turns, and µs are CPU for each call.

    BATON=./baton LAYOUT=real LOADS="1500 5700 j6000 w128" K="fix=8;span=3" python3 exp/run.py

| Fixed threads, files of 100 KB | Servers, µs | Their context switches | Gateway, µs | p99, ms |
|---|---|---|---|---|
| 8 | 1,423 | 10.1 | 434 | 8 |
| 4 | 1,244 | 7.7 | 364 | 5 |
| 3 | 1,156 | 5.8 | 334 | 7 |
| 2 | 844 | 1.1 | 297 | 367: overloaded |

So the last third of the gain comes only with threads that never rest, and cannot be had with a short tail.

## The rule

`sys/cores` looks at the last 3 ms. If the threads were 90% busy, or goroutines waited 0.4 ms for them on average, it doubles them. A second such look in a row brings them all.
After 200 ms in which the mean wait was under 0.1 ms, it keeps enough to be 70% busy. Requests trigger the looks, so an idle process has no quick timer.

| Eight threads, then the rule | Servers, µs | Gateway, µs | Context switches: servers; gateway | p99, ms |
|---|---|---|---|---|
| 100 KB, 1,500 a second | 1,387 to 1,157 | 437 to 289 | 21 to 16; 7.6 to 2.2 | 5 to 6 |
| 100 KB, 5,700 | 1,165 to 1,095 | 376 to 336 | 11 to 9; 4.0 to 2.8 | 5 to 6, and 52 in one turn |
| The half second after a jump from 50 to 6,000 | 1,058 to 964 | 360 to 299 | 10 to 7; 3.7 to 2.2 | **6 to 11** |
| 4 KiB, 5,700 * | 828 to 725 | 330 to 270 | 11 to 7; 4.3 to 2.2 | 4 to 5.5 |
| 4 KiB, 15,000 * | 760 to 751 | 287 to 276 | 6 to 5; 2.1 to 1.7 | 6 to 8 |
| 4 KiB, flat out: 31,824 to 30,762 a second * | 526 to 538 | 220 to 224 | 1; 0.2 | 14 to 15.5 |
| 100 KB on a disk, 4,500 * | 1,475 to 1,393 | 405 to 350 | 17 to 14; 4.5 to 2.4 | 8 to 9 |

Rows with a star had an earlier form of the rule, which looked every 5 ms and only doubled.

**The guess was 0.7 of the CPU at a real server's rate. It is 0.85 to 0.95,** and 0.65 to 0.9 for a gateway. The 0.7 had come from two threads that were nearly full.

`TestStormAtSeventyPercent` on all 32 cores found a capacity of 24,051 before, and 28,153 and 25,204 after. Its p99.9 was 39 ms, and then 41 and 45 at those higher rates.
On four cores that other work also used, it failed in all three runs with the rule and in one of two without. In the run that was watched, every server kept all four threads.

The change against its parent, in three runs each, in turns:

| | Before | After |
|---|---|---|
| `baton-lab fleet local ./baton --rate 1200 --duration 12s --buckets 2000 --cores 0-7 --load-cores 8-11`: servers, µs | 3,967; 4,026; 3,850 | 3,750; 3,941; 3,869 |
| Its gateway, µs | 557; 556; 536 | 451; 505; 494 |
| Its p99.9, ms | 38; 39; 47 | 29; 50; 53 |
| Three servers flat out on a disk, 100 KB, calls a second | 11,268; 10,840; 11,399 | 12,887; 12,104; 13,279 |
| An idle server: share of a core; context switches a second | 1.2 to 1.4%; 273 to 292 | 1.1%; 170 to 173 |

**So twelve servers on one machine gain only about 3%,** which is within the noise. They had four threads each, and now keep two or more.

## What lost

| Option | Result |
|---|---|
| CPU time as the only sign | Threads that wait for a core use none. With twelve servers on eight nearly full cores, p99 was 19 to 98 ms, against 13 to 46 with four threads each. Counting waits made it 23 to 40. |
| One thread for a server, up to 70% busy | Twelve servers on eight cores, 300 KB, 1,500 a second: 3,333 µs, against 3,548 with two and 3,686 with four. But p99 was 14 ms, against 9 and 9.5: a whole blob's encryption holds up all else. So a server has two from a tenth of a core on. A gateway's steps are small, and one thread cost it no tail. |
| Looks every 5 ms; or only doubling | p99 after the jump was 15 and 16 ms, against 11 |
| Looks every 2 ms | 8 ms after the jump, but bursts pass for jumps, and 5,700 a second kept six threads |
| A goroutine that looks, and only doubles, from one thread | 20 ms after the jump. It probably waited behind the backlog. |
| A timer of 10 ms for the looks | An idle gateway went from 0.16% of a core to 0.59% |
| 80% busy, and full at 95% | Up to 3% less CPU, and a longer tail |
| Keeping spare processors busy in a raw `futex` wait, which needs no stop of the world | Not built. The monitor would preempt each 100 times a second, and their timers would be late. |

## What it costs

- **A change stops the world,** 2 to 15 times a second under load. The longest pause in a run was 0.3 to 1.3 ms on a quiet host, and up to 21 ms on one that took the vCPUs away.
- **No change is possible during a garbage collection.** A jump that meets one waits for its end: up to 51 ms in these runs, whose heaps were small.
- **A write that blocks keeps its processor** until the monitor takes it. With the servers' file system frozen for 40 ms in every 100, the p99 of recent GETs was 8.5 ms with four threads, 9 with one, and 8 with the rule.
- **Go no longer follows a CPU limit that changes** while the process runs.
- **Flat out on a shared disk,** earlier forms of the rule served 6,000 to 13,200 a second, against 11,800 to 13,300. The disk often stalled in those runs, and the loss did not return in the three above.

## What is left

With one thread each, twelve servers on three cores made about 150 system calls for each call of the old fleet's mix: 48 reads of sockets, of which 20 found nothing, 24 writes, 15 sleeps of the monitor, 13 polls and 11 `futex` calls.
The scheduler took 9% of that profile and the monitor 5%. The wake-ups that remain come from messages and syncs, so only fewer of those will remove them.

An idle server wakes for the heartbeat of `sys/arrival` 20 times a second, for `rpc` 5 times, and for reports 4 times. An idle control member takes 4.7% of a core with six threads, in the heartbeats of etcd and the polls of the ledger. Its threads do not follow the load.

## On separate machines

**The question.** [One run](../runs/twelve-servers-in-turns.md) had a 14 to 33% shorter p99.9 with the threads fixed. Hosts that take vCPUs away make a stop of the world long, which one quiet machine cannot show. Does that hold in three runs of each, in turns?

**It does not, so the rule stays.** Six servers and six gateways had AMD EPYC VMs of 8 vCPUs each, from which the hosts stole 1.5 to 2.9. The program was 2d3c90d5, with and without its call of `runtime.GOMAXPROCS`.
The order was rule, fixed, fixed, rule, rule, fixed. 2,500 routes moved, and no server failed. Every answer was right. A first run is left out: it was stopped before it had read its files back.

    baton-lab fleet load plan HOST --flat-out 0 --paced 40s --rate 330 --sized-for 400

| | The rule | Fixed threads |
|---|---|---|
| Calm p99.9, ms | 302; 451; 382 | 438; 286; 342 |
| p99.9 around the move, ms | 381; 327; 422 | 529; 374; 398 |
| CPU for each call in servers, calm, µs | 4,598; 4,597; 4,624 | 4,698; 4,668; 4,659 |
| In gateways | 1,039; 920; 986 | 1,293; 1,181; 1,183 |

The waits differ more between runs of one program than between the two. The rule saves a server only 1 to 3% here, and a gateway a sixth.
