# Past runs: whole clusters on one machine

These are runs that the manual once gave, in the words that it used then. [Performance](../../docs/reference/performance.md) has the current figures.
Until commit `a88d27e`, files' bytes moved with their routes and there were no groups. Run a command at the commit that its figure is from.

Unless a section says otherwise, servers, control plane and load generator share one 32-vCPU AMD EPYC VM with 125 GiB, one virtio disk and ext4,
which runs nothing else. Every answer is checked, and every write is synced. Figures are the median and range of three runs,
with the stores taking turns. "Baseline" is commit `0f3f758`, the first whole Baton.

## Files of 300 KB, sustained

    ./baton up --set grace=2s &
    ./baton bench --buckets 200 --keys 40 --size 300KB --puts 0.22 --deletes 0 --heads 0 --lists 0 --new-keys 0 --duration 50s

Commit `c2c8172`, on six servers, in turns with 0.1.0. The 2.4 GB of files are overwritten about eleven times in a run. Bytes written are the kernel's count for the servers' processes.

| | Now | 0.1.0 |
|---|---|---|
| Operations a second | **8,284** (7,695 to 8,778) | 3,701 (3,629 to 3,886) |
| µs of server CPU for each | 2,135 (2,098 to 2,191) | 2,376 (2,322 to 2,964) |
| p99.9 of GETs and PUTs, ms | 261 (243 to 278) | 510 (490 to 516) |
| Bytes written to disk for each byte saved | 3.05 in all three | 3.66 (3.64 to 3.78) |
| Disk in use near the end, GiB | 12.0 (11.5 to 12.1) | 19.7 (19.0 to 20.4) |

With `--size 4096 --duration 12s`, five runs of commit `377936a` did 47,609 a second (46,410 to 48,331), against 49,390 (48,505 to 51,010) for 0.1.0.

Run alternately on one idle 32-vCPU AMD EPYC VM, with the same command, 2b4720e did 7,195, 7,655 and 8,509 a second, and 4b5fa82 did 7,539, 7,871 and 8,102.
So the labels, the inventory and the disks' probes of format 3 cost nothing that three runs can show.

## A move of 5,000 routes

    ./baton bench --buckets 5000 --keys 1 --size SIZE --puts 0 --deletes 0 --heads 0 --lists 0 --duration 1s --keep
    ./baton move --routes 5000 --replace 3 --in 4s && ./baton wait --until complete

Commit `be8b1f7`, on six servers with no load, and 5,000 records. The time from the order is 4 s more.

| Files | Complete after the boundary, s | Written to disk, MB | The same for 0.1.0 |
|---|---|---|---|
| 20 KB | 0.61 (0.55 to 0.67) | 48 | 0.61 (0.57 to 0.63); 368 |
| 600 KB | 0.57 (0.57 to 0.64) | 54 | 9.3 (6.7 to 10.6); 9,084 |

## The storm with small files

    ./baton-lab storms -- '--fault pause'

Commit `d7aa2eb`. In [the storm](../../docs/reference/bench.md#the-storm), 5,000 routes replace all their owners on nine servers with 2 s of skew, while one is paused for 12 s. **Plain clients avoid it.**
The load is 70% of capacity, or about 23,000 a second, with heavy-tailed sizes of 12 KB on average. No call failed. The p99.9 is 39 ms (27 to 65), the longest wait 109 ms (65 to 158), and routes settle in 1.3 s (0.9 to 1.4).
In the worst run the host kept the cores waiting, and the load was 6,700 a second.

## Space for each byte

With `code` at `none`, 5+4 and 6+3, the disks held 3.02, 1.94 and 1.64 bytes for each byte of old files.
That is `du` of twelve servers on one machine with ext4, less the 51 MB that each takes when empty, in one run of commit `66910e0` or just before.
After `baton up --servers 12 --set code-after=2s`, the load was `baton bench --size 300KB --tail 1.5 --puts 1 --deletes 0 --heads 0 --lists 0 --new-keys 1 --preload 0 --rate 100 --duration 60s --keep`, or 30 s for copies.

## The limit of one config

This is arithmetic. The design would not reach 10,000 servers with 2 million routes. Every server gets every change of the config, so a full restart would send 540 GB. The config would take 2 to 3 GiB on each,
and its snapshot would near the 64 MiB that may wait on a connection. The Go client knows at most 4,096 servers. Run several clusters instead.

The sections below were measured when files' bytes still moved with their routes.

## The storm

    go build -tags inject -o . ./cmd/baton ./cmd/baton-lab
    ./baton-lab storms -- '--fault none --replace 0' '--fault kill' '--fault cut --replace 1 --loan 15s' ...

Commit `e7c1b23`. In the storm, 5,000 routes change hands on nine servers with 2 s of skew while one server fails for 12 s.
The load is 70% of the capacity just measured, with heavy-tailed sizes of 12 KB on average. Plain clients avoid the victim, and the Go client does not.
Waits are in ms, from 5 s before the boundary to 25 s after. No call failed and no promise broke.

The host kept these runs' cores waiting for 9 to 23% of the time, so the load varied from 7,000 to 21,000 a second:

| Client | Fault | Owners replaced | p99.9 | Longest | Settled, s |
|---|---|---|---|---|---|
| Plain | None | 0 | 31 (25 to 67) | 68 (54 to 156) | |
| Plain | Killed | 3 | 61 (32 to 102) | 153 (113 to 219) | 1.6 (1.6 to 1.7) |
| Plain | Paused | 3 | 63 (56 to 71) | 170 (147 to 174) | 1.7 (1.3 to 2.0) |
| Plain, at the baseline | Paused | 3 | 245 (123 to 454) | 640 (309 to 862) | 1.8 (1.7 to 2.0) |
| Plain | Slow disk | 1 | 39 (31 to 106) | 80 (77 to 225) | 0.8 (0.8 to 0.9) |
| Plain | Cut off | 1, lent for 15 s | 38 (27 to 117) | 92 (83 to 252) | 6.9 (6.9 to 7.0) |
| Plain | Killed | 3, lent for 15 s | 86 (75 to 373) | 193 (165 to 714) | 1.7 (1.2 to 3.1) |
| Go | None | 0 | 61 (27 to 128) | 101 (64 to 270) | |
| Go | Slow disk | 3 | 92 (89 to 214) | 157 (151 to 358) | 1.4 (1.3 to 1.5) |
| Go | Cut off | 1 | 46 (36 to 100) | 159 (72 to 192) | 0.8 (0.7 to 1.0) |

On a host that kept no core waiting, at 22,000 to 28,000 a second, one run of each had a much lower calm wait, and so a higher multiple of it. Other work may have disturbed the loan's:

| Plain clients, three owners replaced | No move or fault | Killed | Paused | Killed, and lent for 15 s |
|---|---|---|---|---|
| p99.9; longest | 11; 22 | 35; 99 | 58; 168 | 72; 182 |
| Settled, s | | 1.6 | 1.8 | 1.9 |

- **Lending all three owners costs most.** Every write is stored six times while the loan lasts.
- **A short loan of one owner settles late if another owner is down.** Its borrower waits 5 s before it copies anything. Requests do not wait for that.

## A paused server, beside the peers

    ./baton-lab compare pause 'Baton=./baton-lab start' Ceph=CEPH.sh ...

Commit `e7c1b23`. One of six servers is paused for 15 s under 300 requests a second, of 300 KB. Clients avoid its endpoint, and nothing failed.
The peers have their default timeouts. The plot shows each store's median run.

| Store | p99.9, ms | Longest wait, ms | Waits over 1 s, % |
|---|---|---|---|
| **Baton** | 8.5 (7.8 to 8.5) | 38 (14 to 44) | 0 |
| Ceph | 23,404 (23,384 to 23,477) | 23,688 (23,625 to 23,804) | 70 (68 to 70) |
| SeaweedFS | 20,781 (19,408 to 22,597) | 24,971 (24,417 to 25,613) | 11 (10 to 12) |
| MinIO 2025-01-20 | 15,622 (14,968 to 15,633) | 15,790 (15,004 to 15,862) | 50 (46 to 50) |

## Throughput

    go build -o . ./cmd/baton ./cmd/baton-lab
    ./baton-lab compare throughput --duration 6s --disk 24 'baton=./baton-lab start' ceph=CEPH.sh ...

Commit `e7c1b23`, on six servers. 128 plain S3 clients each wait for their answer. PUTs go to new keys, and GETs pick among 2,000 files, which fit in every store's caches.
Stores side by side says what a start script must do. The peers are Ceph 16.2.15 (six OSDs and gateways, three copies) and
SeaweedFS 4.18 (two copies, with synchronous volume files and its metadata in etcd). Each cell has operations a second, and then µs of server CPU for each.

| 4 KiB | PUT | GET | 22% PUT |
|---|---|---|---|
| **Baton** | **24,995** (22,125 to 25,441); 822 | **80,454** (74,889 to 82,443); 259 | **49,331** (47,128 to 49,640); 432 |
| Baseline | | | 27,252 (26,452 to 29,670); 776 |
| Ceph | 3,211 (2,160 to 3,306); 6,871 | 19,134 (17,550 to 20,382); 1,269 | 8,992 (5,330 to 9,101); 2,570 |
| SeaweedFS | 1,888 (1,548 to 1,951); 10,071 | 19,273 (16,263 to 19,296); 1,239 | 6,616 (5,194 to 6,900); 3,282 |
| SeaweedFS with no fsync | | | 17,729 (17,621 to 18,431); 1,435 |
| Baton ÷ the better durable peer | 7.8 | 4.2 | 5.5, on 0.17 of the CPU |

| 300 KB | PUT | GET | 22% PUT |
|---|---|---|---|
| **Baton** | **2,204** (2,112 to 2,216); 4,520 | **35,986** (32,723 to 37,531); 523 | **7,347** (5,094 to 9,044); 2,118 |
| Baseline | | | 5,735 (4,718 to 6,854); 3,047 |
| Ceph | 1,415 (1,393 to 1,427); 9,854 | 11,352 (10,291 to 11,418); 2,124 | 5,051 (4,383 to 5,437); 4,063 |
| SeaweedFS | 1,141 (1,133 to 1,192); 15,447 | 11,380 (10,242 to 11,881); 2,065 | 4,302 (4,005 to 4,401); 5,008 |
| Baton ÷ the better durable peer | 1.6 | 3.2 | 1.5, on 0.52 of the CPU |

- **Writes of 300 KB are bound by the one disk**, also in the mix. Three copies of 2,204 PUTs are 1,980 MB/s. On another VM of this kind,
  `fio --rw=write --bs=8M --fdatasync=1 --size=1500M --numjobs=6` wrote 2,390 MB/s. Their p99 is 250 to 280 ms, against Ceph's 230 to 250.
  These runs are bursts of new keys.
- **The Go client gains no throughput here.** At commit `0c9d585` it did 12 to 16% less than plain clients at 4 KiB, and 5 to 7% less at 300 KB. Half of six servers own a key anyway,
  each write costs it a reservation, and it takes more of the shared cores. Its gain is that it leaves a failed server.

## Reads from the disk

    ./baton-lab compare throughput --loads get --sizes 4KiB --duration 5s 'cold=./baton-lab start --cold -- --keys 25000'     # and 300KB with --keys 2500

Commit `cc5a6ac`. The servers cache no bytes, and their files keep being evicted from the page cache. The index stays in their memory;
scale has reads with an index that does not. Whether the VM's host cached the disk cannot be seen from inside.

| Files | GETs a second | Median and p99, ms | µs of server CPU for each | Read from the disk, MB/s |
|---|---|---|---|---|
| 200,000 of 4 KiB | 54,895 (38,186 to 55,613) | 2.1; 6.1 | 363 | about 450 |
| 20,000 of 300 KB | 7,509 (6,808 to 7,511) | 17; 41 | 1,475 | about 2,250 |

## Overload

./baton-lab compare overload --duration 8s 'baton=BATON_UP=--servers=3 taskset -c 0,1 ./baton-lab start'      # and with --size 300KB

Commit `e7c1b23`. Three servers share 2 cores of an 8-vCPU AMD EPYC VM with one virtio disk, and the generator has the others. The load is 22% PUT, and
every answer is checked. Each figure is the median and range of three runs. The peak is the better of 128 and 384 clients: 17,700 operations a second
(17,692 to 19,287) at 4 KiB, and 2,565 (1,258 to 2,820) at 300 KB. That one low peak explains the figures far over 100%.

### Twice the peak

The generator does not back off. It drops a call if all its connections are busy, which at 4 KiB is about half of them.

| Size, connections | Goodput, % of the peak | p99 when served, ms | `SlowDown`: median and p99, ms | Most memory of a server, MB |
|---|---|---|---|---|
| 4 KiB, 4,096 | 85 (83 to 87) | 859 | 4; 567 | 542 |
| 4 KiB, 16,384 | 71 (61 to 80) | 1,997 | 8; 778 | 701 |
| 300 KB, 4,096 | 75 (67 to 141) | 4,985 | 8; 103 | 1,441 |
| 300 KB, 16,384 | 72 (70 to 132) | 3,438 | 16; 580 | 1,426 |

With small files, thousands of open connections on two cores cost 15% or more, whether they wait or are refused.

### A noisy bucket

Eight buckets send a tenth of the peak. Halfway through, another begins. The figures are the eight's p99 after that, as a multiple of their p99 before.
None of their calls was refused.

| Size, noise | In the median second | Over all, the first second included | The noisy bucket's goodput, % of the peak |
|---|---|---|---|
| 4 KiB, 256 clients | 1.4 (1.1 to 1.5) | 1.4 (1.1 to 1.5) | 9 |
| 4 KiB, twice the peak | 1.4 (1.4 to 1.5) | 2.1 (2.0 to 4.1) | 8 |
| 300 KB, 256 clients | 1.2 (1.1 to 2.5) | 1.4 (1.1 to 1.8) | 9 |
| 300 KB, twice the peak | 3.1 (2.9 to 3.6) | 4.0 (3.1 to 4.5) | 16 |

A flood's thousands of new connections are accepted and read before they reach the queue, which the others feel in its first second.
The protection costs the noisy bucket most of its throughput. A flood's goodput includes its backlog, which is served after the others have stopped.

### A hot key

With 20% of reads on one 4 KiB key, the peak is 88% (82 to 100) of what it was. At half the peak, with that key also written 1,000 times a second,
its writes have a p99 of 29 ms against 28 for other keys. Its reads have 33 ms against 16, since a read that races a write commits it first.
At 300 KB these two cores carry only about 200 such writes a second, and in two runs of three that raised every key's p99 to 3 s or more.

## Slow clients

First recorded in commit `7d6dff0`.

baton up --dir /dev/shm/c --servers 3 &       # GOMEMLIMIT=4914MiB in front gives each process 819 MiB, as a cgroup of 1 GiB would
    go run ./cmd/baton-lab slow --duration 20s /dev/shm/c/cluster.json

One server has 5,000 uploads and 5,000 downloads at any moment, of 10 KB, 300 KB and 4 MB, at 50 KB/s (10 KB takes 5 s). Another bucket makes 200 quick
calls a second there. One run each, on a 32-vCPU AMD EPYC VM that other work shared, with the data on tmpfs (about 30 GB).
"Beside" is the same quick load on a second, idle cluster at the same time. It shows what the busy machine alone costs.

| Limit | Slow transfers that failed | Peak memory | Quick call | p99 calm, ms | Among the slow | Beside |
|---|---|---|---|---|---|---|
| Ample | 0 of 43,596 | 875 MiB | GET 4 KB | 2.7 | 14.6 | 9.8 |
| | | | GET 300 KB | 2.9 | 11.5 | 13.5 |
| | | | PUT 4 KB | 4.0 | 20.5 | 13.1 |
| | | | PUT 300 KB | 5.2 | 47.0 | 16.4 |
| 819 MiB | 0 of 44,534 | 545 MiB | GET 4 KB | 6.1 | 27.0 | 11.5 |
| | | | GET 300 KB | 8.3 | 24.3 | 11.9 |
| | | | PUT 4 KB | 8.0 | 32.8 | 12.1 |
| | | | PUT 300 KB | 8.8 | 40.7 | 15.8 |

No quick call failed. With ample memory their medians did not rise. The goal of twice the calm p99 is not met on this machine, and has not been measured on separate ones.

## The Go client

First recorded in commit `f66026c`.

Waits in ms on six servers, with one paused (SIGSTOP) for 5 s or killed during the run. Each row is one run of
`baton bench --client plain|routing --rate 1000 --buckets 20 --keys 20 --duration 14s` against `baton up`, on a 32-vCPU
AMD EPYC VM with one virtio disk and ext4, shared with other work. No call failed.

| Client | Fault | GET median | PUT median | p99.9 | Longest | Over 1 s |
|---|---|---|---|---|---|---|
| plain | none | 1.4 | 2.9 | 11 | 20 | 0 |
| routing | none | 1.5 | 4.0 | 10 | 20 | 0 |
| plain | paused | 1.6 | 3.2 | 4,953 | 5,027 | 611 |
| routing | paused | 1.6 | 4.5 | 15 | 22 | 0 |
| routing | killed | 1.6 | 4.3 | 8 | 21 | 0 |

With these 4 KB files on loopback, the gain is in the tail. The reservation adds a round trip to every write:

| 4 KiB, median (range) of three runs | plain | routing |
|---|---|---|
| One client: median GET, ms | 0.32 | 0.30 |
| One client: median PUT, ms | 0.75 | 1.06 |
| 128 clients: server CPU for a PUT, µs | 366 (365 to 372) | 508 (474 to 523) |

These are from `baton-lab compare throughput --sizes 4KiB 'plain=./baton-lab start' 'routing=./baton-lab start -- --client routing'`, with and without
`--workers 1`, on 4 and 16 cores of the same VM.

## Other calls

./baton-lab compare calls --files 20000 'baton=./baton-lab start -- --each 1s' 'tls=BATON_UP=--tls ./baton-lab start -- --each 1s' ...

Commit `e0b8c11`: six servers and the generator on a 32-vCPU AMD EPYC VM with one virtio disk. Medians and ranges of three runs, in turns.

| A second | Baton | with TLS | with the Go client |
|---|---|---|---|
| Files written | 22,200 (19,100 to 23,100) | 16,000 (11,900 to 18,700) | 14,700 (12,600 to 16,000) |
| Files listed | 153,000 (138,000 to 160,000) | 137,000 (131,000 to 141,000) | 217,000 (207,000 to 276,000) |
| HEADs | 57,900 (52,500 to 61,400) | 42,500 (32,300 to 50,300) | 45,800 (45,300 to 50,400) |
| DELETEs | 26,800 (23,900 to 28,500) | 18,500 (14,100 to 22,800) | 16,900 (16,500 to 19,000) |
| Files deleted by DeleteObjects | 17,600 (15,400 to 18,700) | 15,800 (13,100 to 17,700) | 16,800 (16,100 to 18,300) |
| MB of a 1 GB upload | 278 (265 to 367) | 466 (457 to 468) | 506 (501 to 556) |
| MB of its download | 2,020 (1,330 to 2,610) | 895 (851 to 932) | 2,480 (2,340 to 2,710) |
| Ranges of 4 KiB | 17,000 (16,500 to 19,600) | 17,200 (13,900 to 19,000) | 19,400 (18,500 to 20,400) |
| Buckets created | 7,510 (6,620 to 8,000) | 7,450 (6,140 to 7,630) | 7,800 (7,300 to 8,480) |

The first column's upload ran first in each turn. Why it is the slowest is not known.

### Listing split buckets and deleted files

    go test -v -run - -bench Listing -benchtime 5x -timeout 30m ./test

Six servers on a 32-vCPU AMD EPYC VM that other work kept overloaded. Each figure is from one run.

| Listing | Time |
|---|---|
| A page of 1,000 with `delimiter=/`, in a folder of 100,000 files with 1, 64 and 256 routes (median, with `-benchtime 500x`) | 5.2, 6.4 and 6.6 ms |
| `max-keys=1` past 999,000 deleted files, the first time | 2.3 s |
| The same, afterwards | 2.6 ms |
| All the listings that it takes to empty a folder of 30,000 and of 300,000 files, each from its start | 1.3 and 5.1 s |

### Beside the peers

    ./baton-lab compare calls --files 100000 'baton=./baton-lab start' ceph=...

These share 16 cores of such a VM, and Baton's build does not yet overlap an upload's steps. Each column is **one run**, and other work crowded
the cores and the disk: the same step varied by up to three times between runs, so only larger gaps mean anything.
The peers are Ceph 16.2.15, SeaweedFS 4.18 with synced writes and etcd, and MinIO 2025-01-20.

| A second | Baton | Ceph | SeaweedFS | MinIO | Baton, a million files |
|---|---|---|---|---|---|
| Files written | 11,600 | 1,460 | 1,150 | 530 | 23,600 |
| Files listed | 169,000 | 95,000 | 71,000 | 31,000 | 179,000 |
| Folders listed | 33,300 | 1,620 | 20,300 | 12,500 | 26,600 |
| HEADs | 10,100 | 4,630 | 11,300 | 7,280 | 71,400 |
| DELETEs | 8,570 | 620 | 2,180 | 520 | 22,100 |
| Files deleted by DeleteObjects | 5,460 | 580 | 300 | 540 | 16,600 |
| Deleted files listed past | 175,000 | 272,000 | 440,000 | 223,000 | 635,000 |
| MB of a 1 GB upload | 215 | 297 | 277 | 804 | 401 |
| MB of its download | 1,400 | 1,050 | 1,470 | 1,210 | 3,300 |
| Ranges of 4 KiB | 4,730 | 3,600 | 6,930 | 3,410 | 25,000 |
| Buckets created | 4,430 | 290 | 1,570 | 300 | 13,500 |
| Buckets listed | 656,000 | 121,000 | 75,000 | 227,000 | 1,016,000 |

### Where Baton is behind

- **Large uploads** are slower than MinIO's. With `curl --aws-sigv4`, one of 1 GB runs at 755 MB/s against 820, and 16 of 40 MB at 755 against 1,070
  (medians of three runs on 13 cores). So are uploads in parts.
- **The first listing past many deleted files** reads their tombstones once on each owner, and again after a restart. With an owner down, every listing does.

## Multipart uploads, copies and counters

Measured on a 32-vCPU AMD EPYC VM with one virtio disk and ext4, shared with other work.

| | | Method |
|---|---|---|
| CPU for a signed 4 KB GET, above bare net/http | 11 µs, 6 allocations | `go test ./internal/s3 -run '^$' -bench Get4K -cpu 1 -count 3` |
| Peak memory of any server during a 5 GB upload and download | 66 MiB (59 MiB before) | `baton up`, `aws s3api put-object`, a presigned GET, and `VmHWM` in `/proc/PID/status` |

`go run ./cmd/baton-lab uploads CLUSTER.json` times the calls below on any store, and checks every answer. These are medians (and ranges) of three
alternating runs on new clusters of six servers at commit `e7c1b23`, on an 8-vCPU VM that ran nothing else. MinIO is release 2025-01-20 with 4+2 erasure coding, so it writes
half as many bytes as Baton's three copies, and it is the faster at writing a large file.

| Milliseconds | Baton | MinIO |
|---|---|---|
| 256 MiB in 32 parts, ten at a time: send | 562 (411-1,128) | 321 (307-334) |
| List the parts | 2.4 (1.6-2.7) | 3.6 (3.6-3.9) |
| Complete | 5.6 (4.4-7.5) | 8.1 (7.2-9.6) |
| Read | 156 (89-165) | 222 (168-259) |
| Copy in parts | 877 (787-891) | 260 (241-263) |
| CopyObject | 972 (939-998) | 407 (404-430) |
| 100 KB in one part: create | 1.4 (1.1-1.4) | 2.4 (2.1-2.8) |
| Send | 3.4 (2.8-3.4) | 6.8 (5.9-7.4) |
| Complete | 4.5 (3.7-4.5) | 5.3 (4.4-5.5) |
| Abort | 1.8 (1.5-1.8) | 2.3 (1.9-2.3) |
| CopyObject | 2.8 (2.4-3.0) | 5.7 (4.9-6.9) |

| One counter, raised with GET and `If-Match` | Baton: increments a second; longest call | MinIO |
|---|---|---|
| 1 client | 401 (400-502); 6 ms (3-7) | 139 (133-149); 10 ms (10-317) |
| 8 clients | 378 (360-426); 21 ms (12-22) | 132 (127-153); 5.5 s (5.4-5.6) |
| 64 clients | 213 (191-229); 56 ms (51-62) | 120 (104-136); 6.3 s (6.0-6.4) |

## Keys, CORS and quotas

First recorded in commit `63e376b`.

On 16 cores of a 32-vCPU AMD EPYC VM that other work kept very busy, with six servers on loopback. Ranges are over three runs.

| | With 10 keys | With 40,000 | Method |
|---|---|---|---|
| Creating a key, median | 1.9 to 2.5 ms | 1.7 to 2.5 ms | `go test -v -run - -bench Keys -benchtime 200x ./test`, with `BATON_CLUSTER` set to a new cluster |
| Revoking one, until every server has confirmed it | 6 to 16 ms | 4 to 16 ms | the same |
| Checking a request's signature and rights, with the keys in turn | 1.9 µs | 5.6 to 5.9 µs | `go test -run - -bench Authorize -cpu 1 ./internal/s3`; the root's take 1.2 µs |

Creating the 40,000 keys, 64 at a time, took 4 to 6 s, and `baton key list` then took 0.4 s. A bucket's usage takes 0.4 to 0.5 ms.

| Median, in ms | Baton | Garage 2.2 | MinIO 2025-01 | Method |
|---|---|---|---|---|
| The command that creates a key | 29 to 33 | 53 to 67 | 202 to 460 | 30 runs of `baton key create`, `garage key create`, `mc admin user add` |
| PutBucketCors | 3.2 to 9.5 | 2.8 to 20 | not implemented | `go test -run - -bench CORS -benchtime 100x ./test`, with `BATON_CLUSTER` naming each store |
| GetBucketCors, which in Baton asks the controller | 0.7 to 0.8 | 0.2 | | the same |
| A preflight | 0.17 to 0.23 | 0.13 to 0.17 | | the same |

| Server CPU for a 4 KiB PUT | µs |
|---|---|
| With no quota | 2,360 to 3,610 |
| With a quota of 100 GiB | 2,500 to 3,440 |
| With a quota of 2 MiB, so that every write needs a claim and a count | 3,360 to 4,740 |

That is `baton bench --buckets 8 --keys 250 --size 4KiB --puts 1 --deletes 0 --heads 0 --lists 0 --new-keys 0 --rate 1500 --duration 5s`.
These runs shared all 32 cores. So light a load batches little, which makes every figure high. A team's key adds about 2%.

## A redeploy

First recorded in commit `e2b4f29`.

Measured on six servers with 2 s of skew and 2 cores each, on a 32-vCPU AMD EPYC VM with one virtio disk and ext4, which other work shared.
The store was filled by `baton bench --buckets 60 --keys K --size S --duration 1s --rate 1 --keep`, and CMD sent SIGTERM and started the
other build. Bytes are the change of `used_bytes` in `status --json`. Records were counted by a log line added to `handover.catchUp`.

| | 6,000 files of 256 KiB (1.6 GB) | 120,000 files of 12 KiB (1.5 GB) |
|---|---|---|
| A whole redeploy, with no load | 5.6 s | 7.4 s |
| Growth of each server, from about 770 MB | 0.4 MB at most | 0.2 MB at most |
| Records scanned or copied, by any server | 0 | 0 |
| Written to one server's routes while it was stopped | 150 files, 39 MB | about 3,000 files, 37 MB |
| Its growth, on its return | 39 MB | 37 MB |
| Records that it scanned, and copied | 450 and 150 | 8,048 and 3,000 |
| Its borrower's growth from the loan | 39 MB | 37 MB |

Under `baton bench --buckets 60 --keys 50 --size 12KiB --client both --rate 1000 --duration 15s` on the second store, a redeploy took 7.4 s and no
call failed. The p99.9 wait was 37 ms and the longest 70 ms, against 15 ms and 47 ms with no redeploy. Conditional writes that race
for one key can end as indeterminate, as they can at any time.

## Migrating from format 1

First recorded in commit `5a0f7cb`.

| 3,000 files of 300 KB on three servers, one run | |
|---|---|
| From `baton up` until every server serves, after `kill -9` | 1.0 s |
| Until all is migrated | 9.2 s |
| The servers' directories before, at their peak (sampled with `du`) and after | 2,632, 2,755 and 2,707 MiB |

That was on a 32-vCPU AMD EPYC VM with one virtio disk, heavily shared with other work. Opening reads no old bytes but those that a restart would replay.

```
baton-0.1.0 up --dir data --servers 3
baton-0.1.0 bench --keep --size 300000 --buckets 30 --keys 100 --duration 1s --puts 0 --deletes 0 --workers 16    # then kill -9 everything
baton up --dir data --servers 3
baton wait --until complete
```

## Refilling a server

First recorded in commit `2bf7aee`.

A server whose pieces were deleted fetched 560 MB, in 1,867 pieces, in 0.9 to 1.0 s (three runs). That was one of four servers of `baton up`, with no requests, on a 32-vCPU AMD EPYC VM
shared with other work.

## The control plane and calls between processes

First recorded in commit `4894b65`.

On 8 cores of a 32-vCPU AMD EPYC VM (one virtio disk, ext4, loopback) that other work kept busy. The times run from the kill or the start to the log line
`became the controller` (`in the control plane` for a member that rejoins), under `baton up` with six servers; median and range of nine.

| event | seconds |
|---|---|
| The controller is killed | 0.63 (0.57 to 0.88) |
| The controller is paused | 0.60 (0.50 to 0.89) |
| One member restarts and rejoins | 0.09 (0.08 to 0.11) |
| Two members restart | 0.48 (0.36 to 0.62) |
| All three restart | 0.32 (0.26 to 0.52) |
| All three restart with empty disks | 0.33 (0.28 to 0.62) |

`baton up` served after 0.6 s with 6 servers, 1.7 s with 60 and 7 s with 300 (one run each). A running control member reserves 123 MB of disk.

A call between processes costs this much CPU, both ends and TLS together, on 2 cores of the same VM
(`taskset -c 0,1 go test -run - -bench . ./internal/proto/rpc`, median of five):

| call | calls in flight to one peer | CPU µs |
|---|---|---|
| query | 1 | 54 |
| query | 8 | 8.8 |
| query | 128 | 7.1 |
| 4 KiB chunk | 8 | 15 |
| 300 KiB chunk | 8 | 516 |

## How long the commands take

First recorded in commit `e4a87a9`.

Wall time in ms, from the start of the process to its exit, with the output sent to a file: the range of three runs. `baton version` takes 11 to 23.
The cluster is an idle `baton up` of six servers, with its data in memory (tmpfs), so no figure includes a disk's sync. It was filled by
`baton bench calls --files 3000 --large 1MB --each 20s --buckets N`, and shared 2 cores of a 32-vCPU AMD EPYC VM with the commands.

| command | 10 buckets | 40,000 buckets |
|---|---|---|
| `status`, `changes`, `control recover`, `wait` with nothing to wait for | 19 to 40 | 15 to 53 |
| `routes --bucket`, `locate`, `usage BUCKET` | 20 to 41 | 17 to 39 |
| `routes`, with or without `--json` | 20 to 32 | 393 to 464 |
| `usage` | 25 to 31 | 213 to 260 |
| `move --bucket --in 1h`, and its `cancel` | 24 to 30 | 21 to 89 |
| `move --routes N --in 1h` for as many routes as buckets, and its `cancel` | 25 to 34 | 109 to 200 |
| `drain` and `split` with `--dry-run`, `salvage` with nothing lost | 19 to 30 | 25 to 52 |
| `rebalance --dry-run` | 19 to 22 | 81 to 101 |
| `split` until it is complete, 3 s of which is the wait for its moves | 3,296 to 3,301 | 3,301 to 3,303 |
| `key create`, `key list`, `key revoke`, `quota` | 19 to 45 | 20 to 80 |
