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
