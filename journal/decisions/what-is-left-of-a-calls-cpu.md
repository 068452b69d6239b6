# What is left of a call's CPU

## The problem

A call of the main job took 0.85 of the CPU of 0.6.0, where the goal is 0.5. We looked for whole kinds of work that could go, in `perf` profiles of twelve servers, kernel included, in their profiles of allocations, and in a simulated fleet of 300.

**The goal is not met, and these changes take only about 2% off a calm call.** What they remove is work that grew with the fleet, or with a stall.

## The changes, each by itself

All machines were 32-vCPU AMD EPYC VMs, and all but the quiet one below were busy with other work.

| Change | How we knew | Before | After | What it costs |
|---|---|---|---|---|
| **A checkup looks at the servers that owe an answer, at three neighbours, and at a sample of 64.** | It went through every server four times, 10 times a second: 23% of the profile of 150 simulated servers | µs a second among 1,020: 8,790; 7,205; 6,616. Among 60: 431; 523; 441 | 235; 269; 312. 127; 176; 161 | Above 64 servers, the median lag is a sample's. |
| **An upload that only waits for slow holders chooses no group.** | By accident: a profile of stalled disks | 17% of that profile | No choice is made | Nothing: the choice was thrown away. |
| **Among full holders, coding goes in batches.** | Twelve machines whose disks had filled kept 28 GB overdue for 140 s | 64 blobs took 64 batches | 1, or more if the spare room is short | One more round trip for each page. It has run only in simulated time. |
| **A payload takes an idle block that is up to a quarter larger,** and the coder's come in few sizes. | 42% of all bytes allocated were misses of the pool | 130 KB for each call, of 306 | 47 KB, of 185 | Such a block takes more of the cache, which counts it whole. |
| **The walk over uploads rests 10 ms for each bucket,** and 32 routes' cursors share a frame. | 17% of the objects allocated | 1.8% of the profile | 0.3% | The walk's gain is only for a `grace` of seconds, as in our measurements. Parts are then freed up to 20 s later among 2,000 buckets. |

The checkups were timed alone, in fake time, on the rig of `peers/links_test.go`. Among 1,020 servers at 49 calls a second each, they were about 140 of a small call's 3,400 µs.

We had believed that a real server keeps 256 MiB of idle buffers, and so misses seldom. It keeps 32 MiB, as these do.

## On a quiet machine

Four clusters ran at once, each on six cores, and changed places between six runs. Their data was in memory (`TMPDIR=/dev/shm`), so no sync is counted. No call failed.

    baton-lab fleet local ./baton --cores 0-5 --load-cores 6-7 --rate 900 --duration 14s

| | Servers, µs for each call | Mean | p99.9, ms | Largest server, MiB |
|---|---|---|---|---|
| b799e81d | 3,925; 3,807; 3,853; 3,726; 3,857; 3,765 | 1 | 57 to 172 | 344 to 348 |
| **The pool, the walk and the cursors** | 3,924; 3,713; 3,656; 3,741; 3,812; 3,720 | **0.98** | 41 to 83 | 313 to 326 |
| The same, with huge pages for the heap | 3,753; 3,673; 3,678; 3,708; 3,527; 3,586 | 0.96 | 48 to 89 | 318 to 328 |
| And for the program's code | 3,737; 3,624; 3,567; 3,546; 3,644; 3,771 | 0.95 | 39 to 101 | 316 to 323 |

## Against 0.6.0

Both programs ran at once on the same four cores of the busy machine, in memory, at 250 calls a second each. 26560063 also has pushes and early passes.

| | Servers, µs | Gateway, µs | Together | p99.9, ms |
|---|---|---|---|---|
| a6fdd5b9 | 6,690; 6,541; 6,104 | 555; 516; 487 | | 428; 608; 273 |
| 26560063 | 5,473; 5,524; 5,320 | 732; 724; 686 | 0.86; 0.89; 0.91 | 489; 814; 445 |

So light a load overstates the work that goes by the clock. The cores were overloaded, so the waits say little, but the new program's were longer in all three pairs.

## What stands in the way

One profile after the changes, on a disk, at 500 calls a second on four cores of a busy machine. It has no pushes.

    baton-lab fleet local ./baton --rate 500 --meanwhile 'perf record -e cpu-clock -g -C CORES -- sleep 14'

Record by core. Recording by process re-arms a timer at every context switch, which showed as 13% in `finish_task_switch`, for 4%.
A sample belongs to the first row that its stack fits. The least is an estimate: the least count, at today's cost for each.

| Kind of work | µs | The least | What stands in the way |
|---|---|---|---|
| Scheduling, and the monitor thread | 800 | 300 | A call takes 50 voluntary context switches, for about 13 messages and 4 waits for a disk. Go wakes a spare thread for each goroutine that becomes ready, and for each earlier timer. |
| Allocating and collecting | 450 | 150 | About 1,000 objects, each in memory that no cache has. No site has over 3% of them. |
| MD5, AES, CRC, the code and copying | 540 | 300 | MD5 is 120. One seal for a blob's whole way would save up to 5%, and [the bar is 8](sealed-frames.md). |
| Syncs | 210 | 150 | |
| Reading and writing files | 340 | 250 | Five reads for a cold GET |
| Sockets | 510 | 400 | 1.9 of 5.5 messages between servers serve no call. |
| The indexes | 280 | 150 | Half of the rows are rewritten by every commit. |
| Reports, pings, scans and the walks of `reclaim` | 370 | 50 | It is 15 ms a second for each server. At Lanternly's rate that is 8 µs a call. |
| Coding and freeing, apart from the above | 120 | 50 | At `code-after=5s` a batch has 1.2 blobs. |
| The rest of the stores | 350 | 200 | A cipher is made for each header. |
| `rpc`, `peers` and TLS | 450 | 250 | |
| HTTP and `s3` | 420 | 300 | |
| The protocol, and the rest | 310 | 200 | |
| All | 5,150 | 2,750 | |

**The code is cold.** A server here has 42 calls a second, and a function that only reads two fields takes 0.4% of the profile. So even the least counts would give only about half of today's cost, and no row has more than a tenth of it to give.
The rough patches had reached 0.49 with one thread, no coding under 256 KiB, one seal, a lease for reads, direct writes and full batches. Each of those has since been measured and refused for its price, or taken in part.

Coding a file took 2,600 µs (`cmd/baton-lab/cpu-cost coding`, one run, in memory). Passes over its bytes are a fifth of that, and nothing else stands out. Freeing a coded one was not measured again.

## What lost, or was not built

| Option | Why not |
|---|---|
| [Huge pages](../patches/huge-pages.patch), for memory that is already in use | They gain 3%, which is about the noise, and the tail may be longer. This form costs no memory, unlike the [earlier](every-payload-has-an-owner.md#tried-and-dropped) [tries](a-slow-monitor-thread.md). A first pair of runs on the busy machine gained 11%, which misled: later pairs gave 10, 4 and -3%. Joining pages stops page faults meanwhile, and may compact the machine's memory. |
| Gathering many commits of an index in memory | Readers would need an overlay with ranges, where a crash matters. It could save about 1.5%. |
| A ping that visits only the routes that have changed | It is 1.4% here. At Lanternly's rate every ping moves all cursors anyway. |
| Looking at the threads' load less often | 0.7% here and 0.1% on sixty servers, for a slower answer to a burst |
| A monitor thread that sleeps 4 ms | Under 1%, and a write that blocks would keep its processor for up to 8 ms. |
| Letting copies gather for half of `code-after` | It would help only measurements. The default gathers for 30 s already. |
| Fewer pings and scans in a large fleet | They do not grow with it: a server sent 28 and 12 a second among 150 simulated servers, and among 300. |
