# A load generator that checks every answer and stays cheap

The generator shares a machine with the servers that it measures, so its CPU comes out of their figures, and its lateness
shows up as their tail. The goal was 100,000 checked operations a second.

## Transport

Measured on a 32-vCPU AMD EPYC VM shared with other work, one run each. The server was a throwaway Go map behind
`net/http` on 6 cores. `GOMAXPROCS=8 baton bench --endpoints URL --lists 0 --buckets 10 --duration 5s`, adding
`--size 300KB --new-keys 0` or `--rate 100000`.

| Transport | 4 KiB, closed loop | 300 KB, closed loop | 4 KiB, open loop at 100,000 a second |
|---|---|---|---|
| `http.Transport` | 87,000 a second, 86 µs each | 227 µs each | fell 2.7 s behind |
| One goroutine writes with `writev` and calls `http.ReadResponse` | 129,000 a second, 56 µs each | 182 µs each | kept up, at times 180 ms late |

We expected `http.Transport` to be enough, and it is in the commit "Add baton bench and baton demo". What is left of the
cost is flat: 30% system calls, 9% signing, 10% allocation. `GOGC=400` gave 154,000 a second at 48 µs. On 8 cores the
generator still spoils a tail measured at 100,000 a second, so every report states the generator's own lag and CPU.

At 2,000 a second the median wait against that server was 0.76 ms, no lower than in the saturated closed loop. We put
that down to the granularity of Go's timers in an idle process, and did not confirm it.

Once a 4 KiB GET cost the servers only three times what it cost the generator, the generator was cut again: it parses the five
headers that it checks instead of calling `http.ReadResponse`, times attempts by socket deadlines instead of contexts, shares its read
buffers, and collects garbage at 400%. Against six servers on 16 crowded cores, alternately, twice each, with
`baton bench --buckets 8 --keys 250 --zipf 0 --puts 0 --deletes 0 --heads 0 --lists 0 --duration 3s`:

| CPU for a GET, µs | Before | After | After, with `GOMAXPROCS=4` |
|---|---|---|---|
| 4 KiB | 49; 47 | 38; 36 | 31; 32 |
| 300 KB | 108; 113 | 91; 91 | 69; 72 |

Half of what is left is in system calls, and a fifth in the scheduler. With 4 of 16 cores the generator held the 4 KiB rate down by a third, so
`bench/compare` gives it half. Caching signatures would save another tenth, but no real client could do that.

## Bodies and ETags (reasoned, not measured)

A body is its 8-byte id and a run of one pool of random bytes, so sending copies nothing and checking is one comparison.
A HEAD or a listing shows only an ETag, and MD5 at 0.8 GB/s would cost 375 µs for a 300 KB file, twice the rest of the
request. So the generator notes what the store claimed, and computes every MD5 after the load has ended. A shared prefix
with a unique ending would make MD5 cheap, but then a store that mixed up the chunks of two files would pass.

## Keys that are never overwritten

Under Zipf traffic most writes land on hot keys, where the next write hides a lost one within milliseconds. So a quarter
of the PUTs go to a key of their own, which the final read-back must find.

## Details that the manual leaves out

These hold at format 7, and go with [reference/bench.md](../../docs/reference/bench.md).

A third of the PUTs replace the oldest cold file. Cold GETs skip the youngest third, which may not be coded yet. The other PUTs replace the recent files before those are due for coding.
Raise both counts with the rate and with `code-after`. `--zipf` spreads the files, and only buckets that get one are created.
