# What an operation on 300 KB costs, against what it must

## The problem
With 22% PUTs of 300 KB on six servers, an operation took 2,140 µs of server CPU, and on Ceph about 4,470. The goal was a quarter of Ceph's, and four times its rate on 8 cores.
**Both are missed:** it takes 0.36 of Ceph's CPU, and does [2.9 times its rate on 8 cores](#against-ceph-on-8-cores).
An operation now takes 0.36 of Ceph's CPU, where 0.2.0 takes 0.48, and the rate is 29% higher than 0.2.0's. [The manual](../runs/figures-up-to-0.6.0.md#sustained-load) has the runs.

All figures are from 32-vCPU AMD EPYC VMs with one virtio disk, ext4 and Linux 7.3. They have no hardware counters, so profiles are from `perf record -a -g -e cpu-clock`.
"The load" is this command, on `baton up --set grace=2s`:

    baton bench --buckets 200 --keys 40 --size 300KB --puts 0.22 --deletes 0 --heads 0 --lists 0 --new-keys 0

## The roofline
Loops over 300 KB on one core take: MD5 400 µs, AES-GCM 60, CRC-32C 12, a copy into cold memory 15, and one within the core's cache 2.
A lone call between servers takes [54 µs](../runs/runs-on-one-machine.md#the-control-plane-and-calls-between-processes) at both ends together, with two writes, four reads and two wake-ups.
A hop of a blob over TLS is two passes of AES, three cold copies (into the kernel, out of it, and into its buffer) and three warm ones: 171 µs. A sync is taken as 30, which is a guess from the profile.

| µs | PUT | GET |
|---|---|---|
| HTTP and the signature | 30 | 30 |
| The client's socket: a copy in; a cleared page and a copy out | 15 | 30 |
| MD5 | 400 | |
| CRC-32C, by the writer and three holders; of what is fetched or read | 48 | 5 |
| Hops: 2; 0.34, since half the servers hold a blob and a third of reads are repeats | 342 | 58 |
| Copies to or from the page cache: 3; 0.11 | 45 | 2 |
| Calls: 1.5 announcements, 2.5 commits and 2 copies; 1.5 queries and 0.34 fetches | 324 | 99 |
| Syncs: 3 of pieces and 3 of records, if none is shared | 180 | |
| **Sum** | **1,384** | **224** |

The mix comes to **480 µs**. The disk's roofline is about 10,000 operations a second, at which three copies are 2 GB/s.

## The profile, before
The servers were held to 8 cores, so that no thread idled, on a VM that other work shared. The load had 100 buckets of 20 keys.

| µs for each operation | Measured | Roofline |
|---|---|---|
| MD5, AES and CRC | 300 | 190 |
| Sockets, in the kernel | 264 | 196, with the whole of each call |
| Writing pieces, and dropping freed ones from the page cache | 234 | 10 |
| Syncs, and writing records | 65 | 40 |
| Copying, clearing, allocating and collecting, in Go | 161 | 15 |
| Reading pieces; Pebble | 19; 99 | |
| The scheduler, its monitor thread, and growing stacks | 133 | |
| All other Go code; other system calls and page faults | 328; 13 | 30 |
| **Sum** | **1,615** | **480** |

With idle cores the same work costs 2,140, and at 1,500 a second about 3,000. The difference is waking threads. At 4,000 a second there were five `futex` wakes for each operation.
Two fifths came from the runtime's network poller, which starts idle threads whenever a message arrives, and under a twentieth from timers.

## The cache hit one read in nine
A PUT replaces a file after 3.5 reads on average, so a server can at best find 37% of its reads in its own cache. The profile had too much AES for that.
The cache was keyed by blob id, and its policy keeps what was read often. So it filled with the dead versions of popular files, and refused their new ones.
A model with the same library, six caches of 3,500 blobs and 450,000 operations of the load gave:

| Share of GETs that | need a hop | reach a piece store |
|---|---|---|
| By id, as before | 0.45 | 0.89 |
| By id, and holders keep the copies that they are sent | 0.42 | 0.52 |
| The same, and a new version evicts the old one | 0.37 | 0.25 |
| By place in the file | 0.34 | 0.67 |
| **By place, and holders keep their copies** | **0.34** | **0.11** |

With the place as the key, a new version inherits the old one's popularity too. The holders' half gains little when files are seldom read soon after they are written.

## What each change gains by itself
Single runs in turn, of 14 or 15 s of the load, differ by 4% and more, so they show only large gains. For small ones, four clusters ran side by side on an idle VM, each at
`--rate 1500` on 1,000 files with a cache of 128 MiB and four threads a server. Each lacked one change, and the kernel's count of their CPU was compared over the same 12 s. That was done twice.

| Change | Gain in CPU | Method | |
|---|---|---|---|
| The cache by place | 6% (1,981 to 1,862) | In turn | Kept |
| Holders keep their copies in it | 4% (1,862 to 1,783) | In turn | Kept |
| Sockets are read and written without the scheduler's notice (`sys/nonblock`) | 4.0%; 2.2% | Side by side | Kept |
| Freed pages stay in the page cache | 1.5%; 1.9% | Side by side | Kept |
| A cache of the pieces' rows | 2.2%; 0.6% | Side by side | Kept |
| Fewer threads for each server: 8, 4, 3 | 1,983; 1,783; 1,600 | In turn | 5 |
| Huge pages for the heap | 3.0%; 2.8% | Side by side | Dropped |
| Buffers that are not cleared before they are filled | 0.8%; 0.7% | Side by side | Dropped |
| A stack of 16 KiB for each new task | 0.3%; 0.2% | Side by side | Dropped |
| A build guided by a profile of the load | None seen (1,797) | In turn | Dropped |
| A timer slack of 300 µs, to slow the monitor thread | None seen (1,785) | In turn | Dropped |
| No cache at all, before these changes | Loses 7% | In turn | |

The dropped ones were a few lines each, and were not committed.

- **Freed pages.** They had been [dropped](pieces-in-place.md) because the kernel's count for a process rose by two fifths. The device's own count does not: 34.9 GB for 136,000 operations, against 33.9 for 131,000.
  So count writes at the device. The profile promised a tenth, on a VM whose host was still supplying fresh pages.
- **Threads.** Fewer save CPU and cost latency. With four, 4 KiB files did 37,613 a second against 40,607 with eight, and with two, 300 KB fell to 6,635. `baton up` now gives each server its share of the cores.
  Setting the number from the load was not built: 4 KiB files lose their 7% while their threads are 70% busy, and 300 KB files lose nothing at 80%, so no threshold suits both.
- **Huge pages** were asked for with `madvise`, which by default makes a page fault compact memory. That could stall a request once the page cache has filled the machine, and was not measured.
  A host with transparent huge pages set to `always` should get the gain without it.
- **Uncleared buffers** would let a bug show one user's bytes to another. Pooling was not built: most buffers end in the cache, and allocating and clearing them was 42 µs in all.

## O_DIRECT, also with little memory
One run of each, for 12 to 15 s. Only transfers of 64 KiB or more were direct, and a disk still had one write at a time. The last two rows had the cluster in a cgroup of 3 GiB, for 7.2 GB of pieces.

| | A second | CPU, µs | Read from the device, GB |
|---|---|---|---|
| Ample memory, before the changes above: page cache | 8,764 | 2,139 | 0 |
| Direct writes | 6,251 | 2,526 | 12.6 |
| 3 GiB, after them: page cache | **5,731** | 2,530 | 9.2 |
| Direct writes and reads | 3,560 | 3,045 | 13.6 |

The page cache wins again. With skewed traffic even a small one spares the device many reads, and the device is the limit. Evenly spread reads of far more data were not tried.

## Large files
A part used to stage one blob at a time, which [had been quicker](one-large-upload.md) before there were groups. Now parts share a server's eight blobs as other uploads do.
In four pairs of `baton-lab uploads` on a busy VM, sending 256 MiB went from 939, 988, 751 and 672 ms to 626, 532, 617 and 477.
Direct writes of full blobs gained nothing there (531 and 507 ms against 514 and 511, on an idle VM), and slowed the read that followed by a fifth.

Two runs of each on an idle VM, before parts were changed, with `baton-lab uploads` and `curl --aws-sigv4`:

| ms | 256 MiB: send in parts | Read | Copy in parts | Copy whole | 1 GB: PUT | GET | Copy |
|---|---|---|---|---|---|---|---|
| Baton | 583; 562 | 306; 273 | 411; 449 | 506; 559 | 1,883; 1,769 | 778; 667 | 1,869; 1,810 |
| MinIO 2025-01-20 | 393; 403 | 435; 406 | 351; 360 | 660; 606 | 1,772; 1,753 | 1,145; 1,061 | 2,085; 2,065 |

Three copies of 256 MiB take this disk about 400 ms, and MinIO writes half as much. A single PUT of 1 GB cannot beat MD5's 1,330.

## What is left
- **About 1,400 µs is work** (1,413 on 8 cores, at 5,302 a second, where it had been 1,682 at 4,480; one run each). **That is three times the roofline, and its profile is flat.** Small steps cost most against their own benchmarks: checking a signature takes 12 µs here, and 1.2 in a loop.
  The likely reason is that each blob empties the core's cache of code and data, and that a miss is dear in a VM. Without counters that is a guess.
- **The rest is wake-ups**, for 2.7 calls an operation. With 30 pairs of servers, a pair has one call in 1.4 ms, so there is nothing to batch. Only a protocol with fewer calls would help, such as reads under a lease.
- **TLS records cannot be larger** than 16 KiB, and this kernel has no TLS of its own. `sendfile` would skip the holder's checksum, and could send an extent that has been reused.
- **The Go client does not read straight from a holder.** It cannot know a blob's group before the record has been read, so it would pay a second HTTP request to save a hop on a third of its reads. That was reasoned, not built.

## Against Ceph on 8 cores
On an idle 32-vCPU AMD EPYC VM, each store's servers ran under `taskset -c 0-7`, and the load generator on the other cores. The runs alternated, with the sustained command for 28 s.

| | Operations a second | CPU for each, µs | p99.9, ms |
|---|---|---|---|
| f3576ee | 4,902; 5,892; 4,391 | 1,553; 1,282; 1,692 | 211; 109; 134 |
| Ceph 16.2.15 | 1,668; 1,739; 1,528 | 4,053; 3,854; 4,284 | 507; 505; 570 |

That is 2.9 times Ceph's rate, against a goal of 4. Both use nearly all of their cores, so the goal needs about 1,150 µs an operation. In Baton's third run the host kept the cores waiting.
Its last 10 s were faster than its whole runs (5,818, 6,268 and 4,477), so a longer run would show it better.
