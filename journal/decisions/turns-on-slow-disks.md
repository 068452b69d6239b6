# Conditional writers on slow disks

## The problem
With every sync taking 300 to 900 ms, three conditional writers on one key had no answer for 112 s. A round needs two syncs, one for its promise
and one for its commit. An owner held the next round back for 250 ms, a coordinator gave way for 20 ms, and no backoff passed a second.
All three were fixed times, so each round displaced the one before it.

## What was tried
`go test ./internal/check/sim -run TakeTurnsOnSlowDisks -v` runs the race in simulated time, with one owner paused for 7 s. Each cell has
the tries that failed, and the longest time with no verdict, for files in blobs. Small files behaved alike.

First, three writers with 10 s timeouts and syncs of 300 to 900 ms, for 300 s. Each row adds to the one above.

| | Failed | No verdict |
|---|---|---|
| Before | 31 of 77 | 30 s |
| A write that waited for its bytes queries again | 31 of 77 | 30 s |
| An owner's turn is 250 ms and four of its usual syncs, counted from when the one ahead ended | 1 of 142 | 8.5 s |
| A coordinator gives way for two usual commits more | 0 of 169 | 3.7 s |
| Timeouts of calls grow with the commits too | 1 of 165 | 5.6 s |

The last was dropped. The second row was our first guess at the cause, and did nothing here. It stays for the stalls below.

That looked finished, and was not. On real processes with syncs of 100 to 300 ms and 2 s timeouts, hedged conditional writes failed in 65 to 72% of calls,
which was worse than before. Twelve writers on one simulated key showed why. Every loser waited its turn and then spent two syncs to learn that it had lost, so
the queue was longer than the timeout, and clients that gave up joined it again. A fair queue had turned a livelock into a collapse.

Now a round that has waited, and has sent no record, is turned back with no promise. It looks again, and a plain query nearly always gives it its 412.
With 100 to 300 ms and 2 s timeouts, for 200 s, counting failed reads too:

| | 3 writers | 12 writers |
|---|---|---|
| 2b4720e | 157 of 315; 7.9 s | 1,059 of 1,090; 70 s |
| Longer turns alone | 38 of 393; 4.3 s | 1,127 of 1,135; 197 s |
| Turning rounds back | 14 of 661; 1.8 s | 60 of 2,476; 5.1 s |
| And a commit that one owner has refused waits longer for the other two | 9 of 653; 2.7 s | 84 of 2,397; 4.8 s |

The last row is kept because it cut the 500s from 4 and 10 to 1 and 1. The other failures are timeouts, and 2 s is only about five syncs with their queues.
We did not run the 112 s case on real processes. In the simulator 2b4720e went 57 s without a verdict, and the final code 5.4 s.

## Why had failures risen from 27% to 38%?
We built 7d35a80 and 2b4720e with a sleep of 100 to 300 ms before each `fdatasync`, and ran each against six servers on tmpfs, on a 32-vCPU AMD EPYC VM shared with other work:

    baton bench --client routing --rate 100 --buckets 12 --keys 5 --new-keys 0 --size 40KiB --puts 0.3 --swappers 12 --timeout 2s --duration 120s

| | Conditional writes that failed | GETs that failed | Both, as a share of tries |
|---|---|---|---|
| 7d35a80 | 65 of 176, 37% | 94 | 59% |
| 2b4720e | 199 of 367, 54% | 26 | 57% |

A run of 60 s on the disk gave 39% and 46%, and 51% and 49% with the GETs. We expected to find the pieces' own sync in the way, but a plain PUT took 630 ms in both.
The same share of tries failed. In 0.1.0 more of them failed at the read, and so never counted as a conditional write. The likely reason is that a reader's round
then had to stage the bytes again; we did not check that. With files of 4 KiB, which have no bytes to stage, the GETs failed about as often in both.

The new code took a median of 1.1 s for a read and its write, against 2.9 s, with a p99 of 2.5 s and no failure in 578. Its calls are now given 8 s, so compare the waits and not the failures.

## Stalls that ended in a 500
A refused record leaves a write in doubt, so the cheapest cure is not to send one that will be refused.

- **A write that waited for its bytes**, as when a holder is being stopped, used to send its record on a query from before the wait. It now queries again after 100 ms and a usual commit.
  A fixed 100 ms would often make a slow disk pay for a second promise. Waiting for the bytes before every promise would cost every conditional write a third sync.
- **With `grace=0s`** a write could be refused by the mark of the very window that it ran under, because it had begun while the floor was one lower.
  Under that floor only lower versions and older eras are forgotten, so the write may now follow the floor that far. The mutant `floor-refreshed` goes further, and is still caught.
- **Past its own window** it may send nothing, but it may read. It has succeeded if the winner is its own or names it, or if it is plain and a later plain write has replaced it.
  A read cannot show that it failed, since its value may have been deleted and forgotten.

Not built: taking three refusals as proof that a record is nowhere. A request that the network repeats can be stored once and refused the second time.

## Turns that were left behind
Seed 1738 at `546bfac` had a conditional write wait over 5 s on healthy disks. An owner's usual sync was still long from a spell with a full disk, so a turn was seconds long.
The proposals ahead had been abandoned 4 s earlier, but the wait began only when the new round came. It now counts from when any of them was last heard of.
