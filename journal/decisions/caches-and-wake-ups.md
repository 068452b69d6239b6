# What a request's CPU goes to: three caches kept, one shortcut dropped

Unless it says otherwise, a figure is from six servers of `baton up` on 16 cores of a 32-vCPU AMD EPYC VM that other work shared, with
`baton bench --buckets 8 --keys 250 --zipf 0 --deletes 0 --heads 0 --lists 0 --duration 5s` and the size and share of PUTs given.

## Kept
| What `perf record -g` showed | Change | Commit |
|---|---|---|
| Pebble's point reads were 9% of a 4 KiB mix, nearly all of it cache misses in the memtables' skip lists | A cache of rows in front of the index | 4ae61a2 |
| Decoding the change log was 9% of the whole machine during a boundary: each peer reads the same look-back span | Its end stays decoded in memory | 4ae61a2 |
| A 4 KiB GET left in two system calls, since net/http's buffer is 4,096 bytes and the header takes some | The socket is corked for the response, under TLS too | a90112e |
| A 300 KB GET read, checked, encrypted and decrypted the same chunk again and again | Each coordinator caches chunks by blob id | eac2215 |

One run before and after all four:

| | Before, a second | CPU µs | After, a second | CPU µs |
|---|---|---|---|---|
| 4 KiB GET | 66,855 | 162 | 79,832 | 137 |
| 4 KiB, 22% PUT | 54,056 | 195 | 58,666 | 184 |
| 4 KiB PUT | 31,191 | 360 | 34,040 | 325 |
| 300 KB GET | 28,126 | 412 | 54,738 | 188 |

The 2,000 files of this load fit in the chunk cache. A store's hot files will, and the rest gain nothing.

**The row cache has fixed slots of 512 bytes and no pointers.** By arithmetic, 131,072 decoded rows would be half a million objects for the collector to
mark on every cycle, which is about what the cache saves. A library cache was not used because of the order of events: a reader that misses, reads the
old row and fills the cache after a writer has committed would serve a stale record for good. A write empties and locks its slot before the index
changes, and a reader fills a slot only if its turn number has not moved. The chunk cache has no such problem, since blobs never change, so it is a library's.

**The chunk cache can hide a loss from a test** that reads everything back. The process tests run without it, but for one of its own.

## Dropped: answering on the goroutine that reads the request
The same mix costs 170 µs an operation at full load and 330 µs at 30,000 a second. On a VM with idle cores, every wake-up of a thread is an
interrupt between virtual CPUs. A remote query passes through six goroutines, so the guess was that removing hand-offs would save a quarter.

Commit 9f9dc5a removes four of them. Callers write to the socket themselves, without blocking. The reading goroutine answers queries whose row is
cached and whose body `preadv2(RWF_NOWAIT)` finds, and queues commits with a callback. On a quiet 32-vCPU VM, in turns with its parent,
`compare throughput --duration 4s --sizes 4KiB --loads mix,put baton=bench/baton.sh`:

| | 22% PUT, a second | CPU µs | PUT, a second | CPU µs |
|---|---|---|---|---|
| A task for each request | 45,936; 51,951; 56,910 | 465; 413; 378 | 21,717; 25,171; 29,026 | 934; 827; 740 |
| On the reading goroutine | 52,964; 54,634; 57,596 | 406; 394; 373 | 26,553; 28,374; 29,642 | 797; 748; 727 |

Both rose from run to run as the host calmed down, and the last pair differs by 1 to 2%. At 30,000 a second on 16 cores it was 325 µs against 336.
Commit 31a2393 removes it: it was a second way to do the two most important things that an owner does.

The guess was wrong because a hand-off between goroutines usually stays on its thread. What costs is the wake-up of a process that had nothing to
do, and there is one of those for each message however few goroutines it passes. The [same conclusion](cheap-cpu-gains.md) had been reached
before, and should have been trusted: only fewer messages would help.
