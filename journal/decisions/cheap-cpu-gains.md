# Where a small request's CPU goes, and three cheap things to try

## The problem
The first whole cluster spent about 800 µs of server CPU on each operation of a 4 KiB mix. `perf record -g` on one server showed no
single culprit: 34% in system calls, 17% in Go's scheduler, 14% in allocation, 9% in the collector's workers, 8% in index reads.

## Method
An otherwise idle 32-vCPU AMD EPYC VM, `baton up` with six servers, and
`baton bench --duration 8s --buckets 8 --keys 250 --lists 0 --keep` (6 s for the second table). The two commits ran alternately,
three times each. Every run is listed.

## A floor under the heap: kept
The live heap is a few tens of MiB, so the collector ran many times a second, each time on a quarter of 32 threads. An untouched block
of 128 MiB counts as live and spaces the cycles out.

| | 4 KiB, operations a second | CPU µs | 300 KB, operations a second | CPU µs | Peak memory at 4 KiB |
|---|---|---|---|---|---|
| Without | 26,072; 26,407; 27,400 | 800; 789; 768 | 8,552; 7,898; 8,174 | 2,650; 2,417; 2,299 | 99 to 111 MiB |
| With | 37,716; 38,406; 40,336 | 568; 564; 539 | 8,134; 9,127; 7,617 | 2,112; 2,090; 2,068 | 256 to 265 MiB |

At 300 KB the throughput did not move, and the last run with the floor had 66 waits over 1 s, which was not explained.

A wrong turn: the same change first looked worthless on an 8-vCPU VM (487 and 370 µs without, 425 and 346 with), where run-to-run noise
was larger than the gain. The collector's cost grows with the number of threads.

## Fewer threads for each process: kept, in `baton up` only
Six servers that each plan for 32 cores spin looking for work. `baton up` now gives each child one and a half times its share.

## Answering a local query on the spot: rejected
When the coordinator is an owner, its own query runs in a new goroutine, which costs two wake-ups and a fresh stack. Commit 853bbfe
answers it inline whenever no sync is pending.

| `GOMAXPROCS` | In a goroutine: operations a second | CPU µs | Inline: operations a second | CPU µs |
|---|---|---|---|---|
| 32 | 30,694; 37,584; 37,072 | 615; 571; 577 | 34,415; 37,433; 37,851 | 586; 565; 564 |
| 8 | 37,641; 42,036; 42,657 | 477; 463; 458 | 42,956; 43,559; 44,036 | 448; 445; 441 |
| 5 | 37,854; 42,778; 43,958 | 449; 426; 415 | 40,498; 44,721; 43,765 | 431; 404; 417 |

The guess was 10%, and it is about 3%. An inline read from a slow local disk also cannot be hedged. It was removed.

## What is left
The profile is flat, and most of it is the price of one message: a write, a read and two wake-ups at each end. With six servers there are
too few calls in flight to each peer for batching to help. Larger gains need fewer messages, not faster ones.
