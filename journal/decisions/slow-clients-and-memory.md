# Slow clients wait on disk, and one figure sizes the memory

Figures are from a 32-vCPU AMD EPYC VM that other work shared, with load averages from 15 to 100. Counts and memory can be trusted; waits are rough.
The load is `go run ./bench/slow` against `baton up --servers 3`: 5,000 slow uploads and 5,000 slow downloads on one server. [The past runs](../runs/runs-on-one-machine.md#slow-clients) have later figures.

## The problem
A body took its share of the budget, up to 4 MiB, before its first byte, and kept it at its client's pace. At 7d35a80, 8,543 of the 10,000 clients got 503.
Every cache had a fixed size too: with `GOMEMLIMIT=256MiB` the server of `TestCachesAndBuffersFitTheMemoryLimit` held 484 MiB, and now holds about 200.

## Options, judged without building them
| Option | Why not |
|---|---|
| Charge memory as the bytes arrive, and nothing else | 5,000 half-full chunks are 2.5 GB, and once the budget is spent on halves, none can finish. |
| Spool a whole slow body before the coordinator sees it | It needs no change outside the front end, but a client that starts quickly and then slows keeps its memory, and a 5 GB file would be stored only after its last byte. |
| A file for each slow client | It halves the clients that a limit on descriptors allows. |
| Time a read or write out, and go on later | net/http cancels the request after a failed read, and TLS cannot resume a write. So uploads check the time between reads, and downloads spool under TLS. |
| Drop a slow download's read-ahead and fetch it again | Up to three chunks are fetched twice, and are in no budget while they are still on their way. |

What was built works a chunk at a time. The coordinator's part is two small interfaces, by which it lets go of its chunks before anyone waits for a client.
Nobody waits for a budget while holding some of it, so there is no deadlock.

## What went wrong on the way
- **One spool file, written without a lock.** During its only run the load average reached 884, and 1,799 downloads failed. The likely cause is a thread for each
  write waiting for the file's lock in the kernel. There are now eight files with a mutex each, and the server had 34 to 40 threads. That run also gave a download
  4 MiB or nothing, and only 5 s to get it; it now starts on one chunk and may wait 20 s. The three changes were not measured apart.
- **Always starting a download with one chunk** cost 4 MB GETs 1 to 31% more CPU in three pairs of runs. It now reads ahead at once if the memory is there.
- **Giving up a turn after 20 ms** caps 128 turns at 6,400 slow requests a second. A dump of goroutines showed 4,054 waiting at the gate. It is now 5 ms.
- **What the gate should make of such a turn** took four tries. The last three are with all 10,000 clients starting at once (`-ramp 0s -sizes 300000,2000000`).

| The turn counts as | Result |
|---|---|
| Nothing | On a saturated machine, 516 requests waited while few ran, and the quick p99 was 2.9 s. The guess, not confirmed, is that the quick bucket seemed the noisy one. |
| Its bucket's work | The slow bucket was restrained to a few requests or less than one, and 6,043 transfers failed. |
| Nobody's time | 1,309 failed: the gate saw many arrivals and no completions, and called it overload. |
| Nobody's time, and a request served | None failed, in one run. The quick p99 was 0.7 s over the 5 s of the burst. |

The price is that a bucket whose clients are over 5 ms away escapes the restraint of a noisy one, for requests that have to wait for them.

## The cost to quick clients
CPU µs for each operation, the median of six runs in turns, four servers on tmpfs with no chunk cache:
`baton bench --buckets 4 --keys 16 --zipf 0 --deletes 0 --heads 0 --lists 0 --new-keys 0 --duration 2s --workers 8`. The later build also has other changes to writes.

| | 4 KiB, 20% PUT | 300 KB GET | 4 MB GET | 300 KB PUT |
|---|---|---|---|---|
| Before | 870 | 1,388 | 8,194 | 5,460 |
| After | 912 | 1,414 | 8,282 | 5,667 |

Runs of one build differed by 12 to 19%.

## The limit
Scaling every old size by one factor, the limit over 8 GiB, leaves a large machine as it was and needs no tuning. The sizes come to under half of the limit, because
10,000 connections alone take about 400 MB. The limit was tried with `GOMEMLIMIT` and the peak resident size, not under a real cgroup.

A 4 KiB range allocated 1,092,616 bytes, since the owner checks a chunk's one checksum. It now passes the rest of the chunk through a pooled buffer, and the whole request
allocates 36,916 (`TestASmallRangeDoesNotAllocateItsChunk`). It still reads the whole chunk: only a checksum for each block would end that.

## Open
The quick p99 among the slow clients is 3 to 9 times the calm one, and 0.9 to 2.9 times that of an idle cluster on the same machine at the same time.
Marking took 31 to 125 ms a cycle with 10,000 goroutines (`GODEBUG=gctrace=1`), which makes the collector the first suspect for the rest.
