# What a call between servers costs, and what did not lower it

**Problem.** A 4 KiB mix cost 2.9 times the CPU of a prototype that does only the necessary work, and a 300 KB mix at 40% of capacity 1.9 times. Profiles blamed hand-offs, the scheduler and the runtime's monitor thread.

**Method.** Six servers of `baton up` on three cores, with no cache, under `baton bench --puts 0.22 --deletes 0 --heads 0 --lists 0 --new-keys 0` at 4 KiB. Each variant was a switch of a line or two in one program.

- *Full:* `--workers 64` for 6 s. Eight variants ran at once on a 32-vCPU AMD EPYC VM whose host was busy, six times, changing cores each time.
- *Part:* `--rate 2500` for 2 s, five times in turns, on three cores of a like VM that other work shared. The cores were about 60% busy.

Each cell is the change in CPU for each call against the first row of the same round: the median, and the range.

| | Full | Part | Kept |
|---|---|---|---|
| A goroutine of the connection writes every frame, as before | | | |
| **A.** On a quiet connection, whoever has the frame writes it | +2% (-2 to +13) | -4% (-6 to +1) | Yes |
| Whoever has a frame always writes it | +6% (0 to +10) | | No |
| A, and new goroutines begin with 16 KiB of stack | +2% (-6 to +17) | -2% (-6 to +4) | No |
| A, and every query runs in place, local or remote, even if it blocks | +2% (-4 to +4) | -1% (-4 to +5) | No |
| **B.** A, and a sync first gives up its processor | -8% (-15 to -3) | -7% (-13 to +3) | Yes |
| A timer slack of 1 ms, on A when full and on B at part load | -15% (-17 to -12) | -13% (-16 to -7) | No |

## Why

**Writing in place** saves a wake-up, and loses the chance to share a system call. Real servers run at part load with sixty peers, where few frames could share one. With eight callers on one connection and nothing else to do (`BenchmarkQuery`), a call went from 8 to 10 µs, the seals included. With one caller it went from 36 to 31, and from 16 allocations to 6.

**Handlers in place gain nothing,** for the [third time](caches-and-wake-ups.md). The trial was an upper bound, since it let queries block the connection. So queries, which can wait for a disk, stay on workers. The three kinds that can never wait run in place, by a flag in the table of kinds, and the simulator fails if one of them does wait.

**The monitor thread** (`sysmon`) wakes every 20 µs while any processor is in use, and a thread in a system call keeps its processor for up to 10 ms. So each sync cost a dozen wake-ups for every millisecond. `sys/blocking` tells the runtime beforehand, through two functions that it keeps for gVisor. The same for reads with `O_DIRECT` gained nothing at full load: +5% (-12 to +14) on a cold coded GET.

**Timer slack** gained most, and was left out. It makes the monitor sleep 1 ms at a time, so a thread that waits for a read of the index keeps its processor for 1 to 2 ms and not for 0.1. These benchmarks have every row in memory, and five other processes to use the core. A server with 100 million records has neither: by arithmetic, 2,000 reads a second from a disk of 1 ms would idle two of its processors. That was not measured. `TimerSlackNSec=1ms` in the unit file tries it.

**Lookups by id.** With 40,000 buckets and even traffic, searching the B-trees of routes, buckets and an owner's holdings took 5% of the profile, in misses of the processor's cache. Those ids come from counters, so `sys/idmap` indexes them by their digits, and takes 2.3%. Finding a bucket by its name still takes 1%.

**Wrong turns.** A new goroutine for each batch of frames saved idle connections their stacks, and spent 7% of a small call on growing a stack. A connection now gets a lasting one when it is first busy. Before the profile showed that, the loss was blamed on writing in place, and a further rule about the time since the last call changed nothing.

## What is left

Shares of one profile each, at d569ac31. Nothing stands out.

| | 4 KiB, full: 365 µs | 300 KB, 600 a second: 2,740 µs |
|---|---|---|
| HTTP, S3 and their sockets | 24% | 11% |
| The stores, their syncs and reads | 18% | 19% |
| Scheduler, polling, wake-ups and timers | 11% | 15% |
| The monitor thread | 2% | 5% |
| Sockets between servers | 12% | 12% |
| `rpc` and its codec | 9% | 6% |
| Allocation, the collector, stacks and page faults | 11% | 11% |
| `coord`, `owner`, `holder`, `peers` and the config | 7% | 4% |
| AES, MD5 and CRC | 2% | 10% |
| The control plane, and the rest | 4% | 7% |

Against the prototype, in five runs of 3 s in turns on the shared VM, with all of this release's changes up to d569ac31:

| Times the prototype's CPU | f375ef6 | d569ac31 | Goal |
|---|---|---|---|
| 4 KiB, full | 2.63 (2.20 to 4.28) | 2.16 (1.95 to 3.34) | 1.9 |
| 300 KB, 600 a second | 1.84 (1.68 to 1.95) | 1.58 (1.43 to 1.74) | 1.25 |

With 60 servers on three cores, coding 60 KB files at 300 calls a second, sockets between servers took 14%, `rpc` and its codec 8%, and the monitor thread 10% before change B. Only fewer messages will lower the first two.

An idle server takes 0.63% of a core, at 108 context switches a second: the mean of 24 servers over 5 s, from 20 s after a load.
