# A slow monitor thread

## The problem

In `perf` profiles of `6af071eb`, Go's monitor thread (`sysmon`) took 7.2% of a cold coded GET, 6.2% of an old fleet's load and 2.3% of the 300 KB mix. Nothing else that does no work came near.
It sleeps 20 µs at a time, and slows down only after 50 quiet turns. It begins anew whenever a system call starts or ends on an idle process, or it takes a processor away. A server that reads five shards for each GET never lets it rest.
Each turn also preempts a thread that has work, which the profile charges to that thread.

A timer slack of 1 ms had [gained 13 to 15%](what-a-call-costs.md), and was left out. With a slow monitor, a thread that waits for a disk keeps its processor for 1 to 2 ms.

## The rule

A read or a sync that waits for a device gives up its processor first. Then nothing on the hot path needs a quick monitor.

- **Syncs** did so already.
- **Reads** of pieces, records and both indexes first ask the page cache with `RWF_NOWAIT`, and read what it lacks with no processor. A hit still takes one system call. Direct reads skip the question.
- **Writes** go to the page cache, and seldom wait. One that does keeps its processor for up to 2 ms. So does a read on a file system that refuses `RWF_NOWAIT`.

| How to slow that one thread | Why not |
|---|---|
| `TimerSlackNSec` in the unit file | Containers have no such setting, and it slows every thread's timers. |
| Writing `/proc/TID/timerslack_ns` | It needs `CAP_SYS_NICE`. |
| `syscall.AllThreadsSyscall` | It refuses in a program built with cgo. |
| Asynchronous I/O by raw system calls, which the monitor never hears of | `io_submit` can block on a hung disk. A raw call that blocks stops the collector, and so the whole server. |
| **Set the slack, and run the program again in the same process** | |

Every thread inherits the slack. Each sets its own back before a read or a sync, which the monitor never makes. In one server, 24 of 35 threads had done so after 2 s of load.

## What each change gained by itself

Commit `531448ea` has a switch for each. Cells are µs of CPU for each call, from `cmd/baton-lab/cpu-cost` with three cores for the servers, on 32-vCPU AMD EPYC VMs.

| | `cold`, side by side on an idle VM | `part`, in turns on a busy one | Its median wait, ms |
|---|---|---|---|
| None | 5,126; 3,573; 3,511 | 2,482; 2,526; 2,567 | 5.2; 10.4; 6.8 |
| **A slow monitor** | 3,902; 2,801; 3,202 | 2,393; 2,354; 2,436 | 4.8; 6.9; 4.9 |
| **The same, and direct reads give up their processor** | 3,989; 2,959; 3,059 | | |
| The slack on every thread | 3,827; 2,932; 3,023 | | |
| **Tasks reuse goroutines** | 4,928; 2,663; 3,476 | 2,447; 2,538; 2,544 | 8.5; 9.9; 7.4 |
| Huge pages for the heap, by `MADV_COLLAPSE` | 4,776; 2,719; 3,647 | 2,493; 2,465; 2,484 | 5.8; 8.8; 5.7 |

Those in bold were kept. The slow monitor gains 9 to 24% of a cold GET, and 4 to 7% at part load.
The first column is rough: eight clusters shared one disk, and some places on the VM were a fifth quicker than others. The other rows of that run overloaded the disk and gave nothing. Four clusters are its limit.

- **Reused goroutines** gain too little to show here. They stay because growing stacks was 1.5 to 2.1% of each profile, and is now 0.2 to 0.5%.
- **Huge pages** gain 2% or nothing, [as before](every-payload-has-an-owner.md#tried-and-dropped).
- **Not built: leaving out the holder's checksum** where the reader checks the whole blob. It is 2.7% of a cold GET, but a loop sums as much in a sixth of that time. The rest is probably the first touch of memory that the device wrote, which the cipher would pay instead.
- **Not built: sparing the read that finds a socket empty** after each frame. It is about 1%, and Go's poller forgets a readiness that came before the read began.

## What it costs

A server loads its program twice at each start, and has the variable `MONITOR_THREAD_SLOWED`. A read that misses takes three system calls for one. It added about 130 lines.
