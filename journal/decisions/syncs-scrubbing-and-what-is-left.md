# Shared syncs, a slower scrubber, and what is left of a call's CPU

## The problem

At 2d3c90d5 a call of the main job took 0.79 of the CPU of 0.6.0, where the goal is 0.5. Its profile is flat, so we counted work by its cause.
The load was `baton-lab fleet local ./baton --rate 500`, on four cores of a busy 32-vCPU AMD EPYC VM. Each column is one run of 18 s, and cells are for each call.

| | Before | With shared syncs | With all three changes |
|---|---|---|---|
| Syncs of pieces | 1.56 | 0.96 | 0.90 |
| Those that covered no upload | 0.93 | 0.26 | |
| Shards written | 0.69 | | 0.60 |
| Rows set and deleted in the index of pieces | 13.0 | 12.8 | 11.6 |
| Pieces read by the scrubber | 0.93 | | under 0.01 |

**A third of all reads of pieces were the scrubber's.** It had been counted among the CPU that belongs to no kind of call.

## The changes

- **Shared syncs** (`pieces/linger.go`). While a disk takes uploads, up to 16 drops, cursors and coders' shards wait up to 50 ms for the next one. Nothing is answered before its sync, and the order stays.
  At first they waited on a nearly full disk too, and a test of early coding found less room than it must. They no longer do.
- **The scrubber** read a small disk at 250 pieces a second for some minutes, and then rested for a day. Beside uploads it now spreads the pass over that day, at no less than a piece a second.
  **That moves work, and removes none. A disk with over about 0.7 TB of shards is read as before,** so the gain is for small clusters and for our measurements. Every disk gains from the other half: it reads in its own task, and sleeps once in 50 ms.
- **[Small blobs keep their copies.](small-blobs-keep-their-copies.md)**

## What each gained by itself

An otherwise idle VM of the same kind ran three clusters at once on one disk, each on seven cores, and they changed places between runs. The two sets of three ran in turns.
The command was `baton-lab fleet local ./baton --rate 700 --duration 15s`, on 45102d3f with the changes. No call failed. Compare rows only within a set.

| | Servers, µs for each call | Against the set's first row | p99.9, ms |
|---|---|---|---|
| None | 5,725; 5,508; 5,895 | | 312; 106; 271 |
| Shared syncs | 5,506; 5,478; 5,757 | 0.96; 0.99; 0.98 | 303; 207; 288 |
| The scrubber | 5,256; 5,113; 5,508 | 0.92; 0.93; 0.93 | 66; 84; 238 |
| Small blobs alone, at 64 KiB | 5,205; 5,802; 5,079 | | 288; 145; 588 |
| All three | 4,787; 5,387; 4,799 | 0.92; 0.93; 0.94 | 372; 178; 560 |
| All three, at 256 KiB | 4,309; 4,873; 4,137 | 0.83; 0.84; 0.81 | 45; 160; 43 |

- **All three took 0.84, 0.98 and 0.81 of the CPU of none,** across the sets. In the middle run the host withheld cores. Small blobs alone took 0.91, 1.05 and 0.86, which is too noisy to trust: the counts suggest about 3%.
- **Shared syncs gain 2%, where we had guessed 6.** Fewer syncs each write more pages, so syncing and the index kept their share of the profile.
- **These runs say little about the tail,** since the clusters stalled each other's disk. With shared syncs it was longer in four of six pairs. That needs a run on separate machines, against `longestLinger = 0`.
- **The largest server** held 344 to 458 MiB. It was over 440 in four of the nine runs with shared syncs, and in none of the nine without. We did not find why.
- **Small blobs** were 2.2% of the bytes, so they cost 1.5% more disk. At 256 KiB they are 26%, which takes a tenth off the CPU for 16% more disk. That is the operator's choice.

## What is left

One `perf` profile of each, at 500 calls a second on the busy machine. Cells are µs for each call, in servers and control members. The later build also has the gateway read from the holders, which moves work from `rpc` to HTTP and to the gateway.
The last column is an estimate from the least counts, at today's cost for each.

| | 2d3c90d5 | 4562b618 | The least | What stands in the way |
|---|---|---|---|---|
| Scheduling, and the monitor thread | 943 | 984 | 150 | Each message, read and sync wakes a thread. At 42 calls a second, a server shares few wake-ups. |
| `rpc`, with TLS and sockets | 1,187 | 929 | 450 | 2.0 of 4.7 messages serve no call. They go by the clock, for each pair of servers. |
| HTTP and `s3` | 840 | 916 | 400 | Three requests for a PUT, and five for a cold GET |
| Coding, freeing and the holder | 496 | 463 | 150 | At `code-after=5s` a batch has 1.2 blobs. At the default, copies gather 48 times as long. |
| Reports, handover, control and the walks of `reclaim` | 425 | 428 | 50 | It is 18 ms a second for each server, whatever the load. |
| Records | 402 | 406 | 200 | 10.5 rows and 0.8 syncs |
| Reading pieces | 604 | 337 | 200 | Five reads for a cold GET |
| Syncing pieces | 267 | 269 | 190 | Nearly all is the kernel's writing back. |
| Writing pieces | 304 | 259 | 200 | New pages for the page cache. [Direct writes lost.](cold-reads-and-the-page-cache.md) |
| The index of pieces | 213 | 217 | 70 | 11.6 rows, of which 5.3 are the pieces' own |
| MD5, collecting and the rest | 281 | 270 | 130 | |
| All | 5,968 | 5,483 | 2,190 | |

**The goal of 0.5 is not met, and no part of the stores has more than 3% of a call left to give.** Coding a file and freeing a coded one were not halved, nor measured again by themselves.

## Not built

| Option | Why not |
|---|---|
| One transaction of the index for many syncs | The rows of state, groups and used pages could go only with the pieces' own, so readers need an overlay of all. That is about 130 lines where a crash matters, for 1%. |
| Batches of shards across groups | It would save up to 0.4 messages for each call at `code-after=5s`, and nothing once batches are full. |
| One seal for a blob's whole way | All AES and TLS's copies are 5.4% of the profile, and the bar was 8. |
| One cipher for all headers | Under 1%, and a new stored form |
| Sparing coded reads their decoding | A fifth decoded with no holder down, probably since a holder of parity was quicker. They sent no more requests, and the code is under 1%. |
| More idle buffers | In a model of these sizes, 13 to 17% of the bytes are allocated anew with the 32 MiB that a server has here, and 2% with a real one's 256. |
