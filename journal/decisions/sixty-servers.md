# What 60 servers and 100 million records showed

Hardware and commands are in [the past runs](../runs/runs-on-many-machines.md). Each comparison here is one run against one run, since the machines were costly.

## Forty first pages at once

Lanternly's rate was served at the first try. But *ordering* a move of 5,000 routes hurt far more than its boundary. Each server became a planned owner of
routes from about 40 sources, and began on all of them at once. Pacing rests after a page, so it came too late. With nine servers there are six sources,
and it had not shown.

| At 115,000 requests a second | p99.9 in the worst second after the order | Seconds with a p99 over 100 ms |
|---|---|---|
| At first (5.2 GB to copy) | 991 ms | 3 |
| With small batches and a slow start, `eac2215` (1.7 GB) | 277 ms | 1 |
| With each source's first page at a random time within 50 ms for each source, `15bdd3b` | 44, 69 and 42 ms in three runs (2 GB) | 0 |

A limit on the pages in progress was the other option. One silent source would have held its place for a whole timeout.

## A server among 60 does 76% of what it does among 6

The goal was 85%, and it is missed. All rows are closed loops with 64 clients for each server, on the same machines.

| Guess | Test | Operations a second, all 60 machines |
|---|---|---|
| | One cluster, the first 19 s | 281,000 |
| The hottest buckets have not split yet | The same for 47 s; they split at 5,000 requests a second | 330,000, and 338,000 at the end |
| They split too late | `--set split-ops=1000` | 331,000 |
| Skew | `--zipf 0` | 343,000 |
| Too many peers | `--zipf 0`, with 2 copysets a server instead of 10 | 348,000, with a p99.9 of 272 ms instead of 59 |
| The machines share hosts, and slow each other down | Ten clusters of six at once | 437,000 |

So skew costs for half a minute, and the rest is not the hosts' doing. CPU for each operation rises from 190 to 240 µs. Fewer peers gained nothing, and the long tail
suggests that the slowest machines then set the pace. Neither change was kept. What was not tried is fewer client machines for each server: a small cluster had 2, and the large one 20.
Clients that all draw on one pool of servers also end up waiting for the slowest of 60 rather than of 6. Weighting servers by their measured speed is the next thing to try.

## Large files with skew

At 300 KB a closed loop did 42,500 operations a second without skew, and 18,100 with it, when PUTs waited for up to 23 s. The hottest bucket had about 1,300 requests a second:
far below `split-ops`, and 400 MB/s. Splitting by bytes a second as well would address it. It was not built.

## Moves destroyed the copysets

After a move of 50,000 routes on 300 servers, a server had over 700 sockets, where it had had 90. Replacing one owner took the lightest
peer of *either* owner that stayed, and with 600 routes a server, every such pair gets used sooner or later. A move now counts a pair of servers that share no route yet as a
little more load. `go test -v -run SingleOwners ./internal/control`, with `strangerPenalty` varied:

| Penalty | Peers after one move of every route | After three | Routes a server, after one |
|---|---|---|---|
| none | 114 | 171 | 599 to 601 |
| 0.5% (chosen) | 14.7 | 19.8 | 597 to 603 |
| 1% | 13.6 | 19.0 | 594 to 604 |
| 5% | 13.4 | 19.0 | 589 to 607 |

The guess had been 60 peers at best. It is fewer because a move also gives up old pairs.

## A restart that seemed to cost more with more files

From a restart until every route was complete again took 0.3 s of CPU with 1 million records, and 2.4 s with 10 million. That looked like a pull
that reads old files. The cause was that the server had received a 50,000-file route in between. Each file leaves a deleted row in the table of missing bytes, and
the check that ends a window walked from its bucket to the first live row, over all of those, for each of 2,000 routes. The walk now ends with the bucket. In the same
sequence, the restart at 10 million then took 0.5 s.

## Loading 100 million records

Writing them through S3 would have taken hours. Putting them in the change log would have made every peer read them all. `baton-scale fill` writes the same
rows into the stopped index of each owner, and nothing into the log, as if they were old: 400,000 to a million a second. The first run filled the stores before
the buckets existed, so no server had a cursor. That measured by accident what a pull without one costs: about 6 s of CPU for each million records.
