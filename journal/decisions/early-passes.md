# A gateway fetches a blob while its record is confirmed

**The problem.** On sixty servers a cold GET took 19 ms, against a goal of 15. It waited for three round trips in a row: to its server, to a second owner, and to the holders.

**The change** is [rule G7](../../docs/internals/gateway.md#direct-reads). The server is an owner as a rule, so it has a record at once, and the gateway's reads now run beside the second owner's answer.

## What it gains

The method is [that of the link that stalls](a-gateway-whose-link-stalls.md#how-it-was-repeated), with no stalls and no limit, and with round trips of 2 ms between servers too. The builds took turns on a busy machine, whose noise the warm GETs show.

| Medians, ms | Cold GET | GET | The difference | The gateway's CPU for each call, µs |
|---|---|---|---|---|
| Without early passes | 13.7; 10.8 | 9.0; 7.5 | 4.7; 3.3 | 807; 752 |
| With them | 9.8; 9.9 | 8.3; 8.4 | 1.5; 1.5 | 810; 813 |

About three quarters of the direct reads had an early pass. It costs a frame and a seal, which these runs cannot tell from noise.

## What was not taken

- **For the public.** An owner that is behind would give a stolen gateway a pass for a version that has been replaced, which the public may not read.
- **For ranges, conditions and files of several blobs.** The first two may want no bytes, and the last gain little.

At first no seed of the simulator had a wrong early pass, so the mutant that believes one survived. Its gateway now reads beside saves, and four seeds in ten have one.

## The gateway's CPU is not halved

One `perf` profile at 456 calls a second, before pushes and early passes, had 870 µs for each call, with 30 system calls and 7 switches of threads. It is flat.

| | % | What stands in the way |
|---|---|---|
| Writing to the client | 9 | The kernel's copy |
| Writing requests and uploads to servers | 11 | One write for each shard, to as many servers |
| Reading sockets | 7 | Each message ends with a read that finds nothing, which Go's poller needs |
| Scheduling, and the monitor thread | 18 | Each of a cold GET's six messages wakes the process |
| Allocating; growing stacks | 6; 3 | Cloned headers are a tenth of the bytes. Reused goroutines for attempts would save 2%. |
| Checksums | 2 | |
| The rest | 44 | `net/http` has the largest parts, and none is over 3% |

No kind of work that can go is worth over 3%, so none was removed. Halving it would take a front end without `net/http`, and fewer requests than shards.
Reads that lose to a hedge are still not cancelled: they are a few in a hundred, and their answers are what ranks a slow holder.
