# Past runs: single parts

These are the runs that the manual gave up to release 0.2.0, in the words that it used then. [Performance](../../docs/reference/performance.md) has the current figures.
Until commit `a88d27e`, files' bytes moved with their routes and there were no groups. Run a command at the commit that its figure is from.

## The piece store

First recorded in commit `51376e6`.

One run on a 32-vCPU AMD EPYC VM with one virtio disk and ext4, both heavily shared with other work (a load average near 80). The store holds 1 GB in pieces of
150 to 450 KB, and random ones are replaced until it has been overwritten six times. CPU time is the whole process's, with making the sums; reads come from the page cache.

```
go test ./internal/store/pieces -run '^$' -bench Overwrite -benchtime 20000x -live 1000000000
```

| callers | reads for each put | MB put a second | CPU ms for each | p50 and p99 of a put, ms | bytes written for each | data file ÷ pieces |
|---|---|---|---|---|---|---|
| 1 | 0 | 250 | 2.4 | 0.8; 5.8 | 1.023 | 1.06 |
| 32 | 0 | 857 | 1.7 | 10; 21 | 1.008 | 1.07 |
| 32 | 3 | 580 | 5.3 | 12; 33 | 1.009 | 1.07 |

Bytes written are those that the kernel counts for the process, with the log and the index, and without the file system's own journal.
With `-bench Open -benchtime 10x`, a start takes 42 ms with 5,000 pieces and 170 ms with 500,000, and leaves a Go heap of 5 and 6 MB. The index takes about 40 bytes for each piece.

## The record store: space

First recorded in commit `0d660a6`.

Measured on one of three servers, so that it holds every file, under overwrites with Zipf 0.9 popularity. The machine is a 32-vCPU AMD EPYC VM
with one virtio disk and ext4, heavily shared with other work, and each process had `GOMAXPROCS=2`.

```
baton up --servers 3 --set grace=2s
ONLY="--puts 1 --deletes 0 --heads 0 --lists 0 --new-keys 0"
baton bench $ONLY --size 4096 --buckets 250 --keys 1000 --workers 128 --duration 840s
```

| | 4 KB files |
|---|---|
| live bytes, and times overwritten | 1.0 GB, 12.1 |
| peak size of `store/` ÷ live bytes, sampled four times a second | 1.46 |
| bytes appended to both lanes ÷ new bytes, after the first fill | 1.97 |
| bytes written to the device (`/proc/PID/io`) ÷ new bytes | 2.56 |
| new MB a second, over 20 s spans | 9 to 20; 18 at the start, 19 at the end |
| size of `store/` once the bench has deleted its files | 73 MB |

No request failed. The device figure includes the index, rewritten partial pages, and zeros written ahead of the journal.

## The record store: speed

Two cores of the same machine; medians of three runs of `taskset -c 0,1 go test ./internal/store/records -run '^$' -bench NAME -benchtime COUNTx`.
CPU time is the whole process's, with the kernel's share and garbage collection. Reads come from the row cache or the page cache.

| NAME | COUNT | callers | a second | p50 wait, µs | CPU µs each |
|---|---|---|---|---|---|
| `Commit4KB` | 8000 | 1 | 5,000 | 166 | 83 |
| `Commit4KB` | 8000 | 64 | 63,000 | 995 | 14 |
| `Get4KB`, of 100,000, without and with the body | 100000 | 1 | 455,000; 238,000 | under 1; 2 | 2.2; 4.6 |

`OpenAfterACrash`, which replays 65,536 merged records of 4 KB, takes 0.24 s.

## Erasing

First recorded in commit `3e4d624`.

On a 32-vCPU AMD EPYC VM with one virtio disk, shared with other work, one run each:

    go test ./internal/store/records -run '^$' -bench 'Erase$' -benchtime 500000x
    go test ./internal/store/disk -run '^$' -bench Purge -benchtime 30000000x

| Store | Deleted | Time | Written |
|---|---|---|---|
| 500,000 files of 4 KiB, the first pass | 500 | 8.7 s | 96 MB |
| The same, a later pass | 500 | 1.2 s | 93 MB |
| An index of 30 million rows, 3.7 GB | 1 | 0.4 s | 17 MB |
| The same | 300,000, evenly spread | 41 s | 3.7 GB |

So a busy server rewrites its index in each pass, and little else. In proportion, 100 million records take 140 s and 12 GB. The store's share of `erase-within` must
be over twice as long as a pass.

## The controller

The controller's own work, without etcd or the network, on 4 cores of a 32-vCPU AMD EPYC VM at a load average of 87 from other work
(`GOMAXPROCS=4 go test -run '^$' -bench Controller -benchtime 500ms ./internal/control`):

| | 60 servers, 10 routes | 60 servers, 40,000 routes | 1,000 servers, 200,000 routes |
|---|---|---|---|
| an idle round (20 a second) | 6 µs | 6 µs | 68 µs |
| looking over the groups (twice a second) | 0.5 ms | 0.4 ms | 6.2 ms |
| creating a bucket | 44 µs | 46 µs | 0.2 ms |
| `status` | 0.3 ms | 3.8 ms | 18 ms |
| planning new owners for a quarter of the routes | 35 µs | 68 ms | 2.6 s |
| taking over as controller | 68 µs | 0.13 s | 0.7 s |

## Rebalancing routes

First recorded in commit `14b3bfe`.

Adding one server to a balanced cluster, with log-normal route sizes (σ = 2, at most a third of a server), worst of three seeds
(`go test -v -run AddingAServer ./internal/control/place`):

| servers, zones | routes | copied, over the least possible | furthest from even | most peers of a server |
|---|---|---|---|---|
| 6, 3 | 600 | 1.01 | 1.5% | 5 |
| 60, 3 | 20,000 | 1.07 | 1.5% | 30 |
| 150, 3 | 15,000 | 1.09 | 1.5% | 43 |
| 10, 5 | 2,000 | 1.05 | 1.5% | 9 |
| 8, 2 | 1,000 | 1.17 | 1.5% | 8 |

## Rebalancing groups

First recorded in commit `3e156b4`.

`rebalance` evens out the bytes by the same shares, and fills no server past 85% of its room. With groups of 128 to 1,920 MiB
(`go test -v -run EvensOut ./internal/control`):

| servers, in three zones | added | size of their disks | copied, over the least possible | furthest from even |
|---|---|---|---|---|
| 3 | 1 | the same | 1.01 | 1.3% |
| 6 | 1 | the same | 1.04 | 1.4% |
| 9 | 3 | twice | 1.00 | 1.4% |
| 12 | 3 | half | 1.03 | 1.5% |
| 60 | 3 | the same | 1.06 | 1.5% |

## Failures that come together

First recorded in commit `3e156b4`.

Two failures matter if the servers share a route or a group, and three if they are all of one. These are the counts for 60 servers in three zones with 10,000 routes
(`go test -v -run Sixty ./internal/control`; one run, and the later rows vary by a few percent):

| | Pairs that share something: routes alone | with groups | Triples that are all of something: routes alone | with groups |
|---|---|---|---|---|
| As placed, the servers having joined one by one | 474 of 1,770 | 474 | 197 of 34,220 | 197 |
| After a dead server has been replaced | 502 | 502 | 257 | 257 |
| After three more servers and a `rebalance` | 541 | 601 | 291 | 343 |
| After 1,000 more buckets | 843 | 853 | 487 | 513 |

So groups add to the risk after a cluster has grown, most of all until new buckets use the new servers' triples. A cluster with few routes has more triples than
its routes alone would give it, since its bytes are spread over all its servers. No group has two holders in one zone.

## The console

First recorded in commit `233db6f`.

With 1,000 servers and 200,000 routes, 50,000 of them about to move:

| | Three runs |
|---|---|
| Opening the page, until the timeline shows | 0.19 to 0.27 s |
| Typing a bucket's name, until its owners show | 0.08 to 0.16 s |
| The longest frame in 10 s | 27 to 33 ms |
| One refresh, of which there are two a second, shared by all open pages | 24 to 28 ms at the controller; 16 KB to each page |

That is `go test -tags browser -run '^$' -bench Console ./test`, on 16 cores of a 32-vCPU AMD EPYC VM, shared with other work. It runs
the real controller, console and Chromium, over servers that are only heartbeats, and without etcd.

## Metrics

Counting a request takes 34 ns and no allocation, or 0.3 to 0.4 µs when four cores do nothing else
(`go test -run '^$' -bench Observe -cpu 1,4 ./internal/ops/monitor`, on the same machine).
