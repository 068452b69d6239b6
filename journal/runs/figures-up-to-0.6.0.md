# Past runs: the manual's figures up to 0.6.0

The manual gave these until the code on their paths changed. [It has the newer ones](../../docs/reference/performance.md).

Each figure is the median of three runs, with their range, unless it says otherwise. Every answer is checked, and every write is synced.
**† marks an old figure** that nothing newer replaces: files' bytes then moved with their routes. The [journal](README.md) has past runs, and [the goals that are missed](the-goals-of-waits-and-cpu.md#the-verdicts).
Unless stated, **the disks were not encrypted**. [Encryption](../../docs/operate/encryption.md) is on by default, and costs CPU.

By default, six servers and the [load generator](../../docs/reference/bench.md) share an idle 32-vCPU AMD EPYC VM with 125 GiB, one virtio disk and ext4. Build with:

    go build -tags inject -o . ./cmd/baton ./cmd/baton-lab

## The main job

    BATON_CACHE=64MiB ./baton demo --gateways 2 --servers 12 --keys 1 --size 300KB --tail 1 --puts 0.22 --rate 3000 --set grace=2s --set code-after=5s --fault pause

Twelve servers share the VM and its disk. Plain clients send 3,000 calls a second, and 5,000 routes replace all their owners as one server fails for 12 s. [The journal](the-goals-of-waits-and-cpu.md#the-main-job-on-a-disk) has the other rows' flags, and every run.

| Through | One server | Median, ms | p99.9, ms | Longest, ms | Failed attempts |
|---|---|---|---|---|---|
| The gateway, at `708da80f` | Calm, with no move | 2.7 (2.6 to 3.0) | 38 (32 to 160) | 83 (75 to 266) | 0 |
| | Is paused | 2.7 (2.7 to 3.3) | 58 (58 to 89) | **100** (84 to 185) | 0 |
| | Is cut off | 3.0 (2.8 to 3.8) | 106 (93 to 288) | **198** (161 to 445) | 0 |
| HAProxy, with 0.4.0 | Calm, with no move | 4.4 (3.5 to 4.4) | 56 (41 to 65) | 133 (129 to 140) | 0 |
| | Is paused | 3.9 (3.5 to 3.9) | 80 (78 to 82) | 12,047 (11,385 to 12,110) | 1 to 2 |
| | Is cut off | 4.0 (3.3 to 4.3) | 79 (71 to 110) | 808 (801 to 13,175) | 1 to 2 |

### At 70% of capacity

Twelve 4-vCPU VMs have encrypted disks, capped at 100 MiB/s, and can serve 5,900 calls a second. Plain clients send 4,100, with the same move. No call failed (`6c234597`).
The files were too new to be coded, and the worst server had 11 to 51% steal. [The journal](two-promises-on-their-own-terms.md#twelve-machines) has the commands and every run.

| Through | One server | p99.9, ms | Longest, ms |
|---|---|---|---|
| Gateways | Calm, with no move; one run | 184 | 448 |
| | Is paused | 178 (139 to 195) | 368 (348 to 413) |
| | Loses power | 137 (125 to 179) | 488 (259 to 619) |
| | Has a hung disk | 128 (115 to 136) | 265 (261 to 289) |
| No proxy | Calm; two runs | 222 and 784 | 1,122 and 3,342 |
| | Has a hung disk; six times | 506 (140 to 1,453) | 1,286 (422 to 2,820) |

**If cores are the limit, 70% leaves less room.** Below, the servers share 12 vCPUs, with 2,500 routes and their data in memory. Half of the GETs are of cold, coded files. [The journal](the-goals-of-waits-and-cpu.md#a-pause-at-70-of-capacity) has every run.

| One server | Median, ms | p99.9, ms | Longest, ms | Failed attempts |
|---|---|---|---|---|
| Calm, with no move | 6 (5 to 10) | 171 (170 to 186) | 326 (306 to 348) | 0 |
| Is paused | 6 (6 to 14) | 252 (136 to 526) | 412 (239 to 853) | 0 |
| Is killed, at `8296373d` | 9 (5 to 10) | 221 (124 to 243) | 388 (211 to 408) | 0 |

**70% of the peak rate takes about 90% of the cores, so keep more to spare.** In two of six other pauses at about that load, the cluster was overloaded: calls waited for up to 6 and 10 s, and 30 and 390 failed.

## Sustained load

    ./baton up --set grace=2s &
    ./baton bench --buckets 200 --keys 40 --size 300KB --puts 0.22 --deletes 0 --heads 0 --lists 0 --new-keys 0 --duration 28s

128 plain clients overwrite 2.4 GB of files, which fit in memory and have three copies. Ceph has six OSDs and gateways. The figures include the first seconds, in which caches and disks fill.

| Files of 300 KB, 22% PUT | `1ea898c5` | Ceph 16.2.15, on another VM of that kind |
|---|---|---|
| Operations a second | **8,876** (8,309 to 9,821) | 3,518 (2,916 to 4,190) |
| Server CPU for each, µs | **1,699** (1,683 to 1,781) | 4,822 (4,763 to 5,310) |
| p99.9 of GETs and PUTs, ms | 85 (76 to 349) | 372 (342 to 526) |
| Bytes written for each byte saved, by `/proc/diskstats` | 3.05, at `deee2d4` | 3.10 |
| Disk in use after the run, GiB | 10.7 (10.7 to 10.9) | 25 (22 to 29) |

With the servers held to 8 cores by `taskset`, Baton does 4,902 a second (4,391 to 5,892; `f3576ee`), and Ceph 1,668 (1,528 to 1,739).
With `--size 4096 --duration 12s`, Baton did 47,609 a second (46,410 to 48,331; five runs at `377936a`), perhaps not in a steady state.
In [bursts of 4 KiB](runs-on-one-machine.md#throughput), it had 5.5 times the rate of Ceph and 7.5 times that of SeaweedFS (`e7c1b23` †).

## CPU for each operation

All the servers share four cores, and their data is on the disk. Only the last row has a cache. Figures are µs of server CPU. Run `cmd/baton-lab/cpu-cost`. [The journal](../decisions/what-is-left-of-the-hot-path.md#where-the-rest-goes) says where the time goes.

| Files of 300 KB, unless stated | `51e39311` | 0.4.0 |
|---|---|---|
| 22% PUT, six servers, flat out | 1,490 (1,457 to 2,148) | 1,878 (1,797 to 2,428) |
| The same at 1,000 a second | 2,403 (2,382 to 2,584) | 2,871 (2,726 to 3,025) |
| 4 KiB, 22% PUT, six servers, flat out | 497 (468 to 617) | 573 (511 to 821) |
| A cold GET of a coded file, twelve servers, at `708da80f` | 1,809 (1,750 to 2,141) | 2,516 (2,465 to 4,279) |
| Coding one file, twelve servers, at `d1d43eb9` | 5,558 (5,193 to 5,707) | 7,735 (7,102 to 7,959) |
| 22% PUT, twelve servers, half of the GETs cold, at `708da80f` | 3,032 (2,803 to 3,132) | 4,006 (3,896 to 4,029) |

A file of 256 MiB takes 1.1 times as long as on MinIO to send or copy in parts, and 0.6 times as long to read ([method](runs-against-0.4.0.md#large-files), `d1d43eb9`).

## Coding

These use twelve servers, files of 300 KB and the code 5+4. [The journal](../decisions/erasure-coding.md#what-it-costs) has the runs.

- **Coding a third of the saves** takes 1.32 times the CPU at 3,500 requests a second, and the p99.9 is 1.05 times as long. Flat out, the rate falls to 0.94, and coding falls behind.
  At `727d976`, and flat out at `9fc100e`. [`baton-lab fleet local`](../../docs/reference/fleet.md) with and without `--set code=none` makes the comparison.
- **An uncached GET** takes 1.10 times as long as from copies (1.07 to 1.14), and its p99 1.05 times. With a server paused, these are 1.06 and 0.84.
  `baton-lab coded-reads --rounds 1 --duration 6s`, at `d50f5d3`.
- **A dead server's shards** are rebuilt at 74 MB/s (67 to 85) under that load, while the p99.9 is 1.0 to 1.9 times as long. With no load, the rebuild uses over 90% of a 2 Gbit/s link.
  `baton-lab coding --rebuild 10000 --rate 3500`, at `727d976`.
- **An emptied server's shards** are refilled at 64 MB/s (41 to 65) with its writes capped at 105 MB/s and clients at 70% of capacity. The p99.9 is 1.4 times as long (1.2 to 2.7).
  [The method](../decisions/one-way-to-repair.md#refilling), at `fc42b069`.

## The gateway

Twelve servers, the proxy and the load shared 32 vCPUs of an AMD EPYC. The load was 3,000 calls a second of 300 KB, with 22% PUTs. Each cell is the median of three runs of 5 s, in µs of CPU a call. [The journal](../decisions/what-a-gateway-costs.md) has the command and the ranges.

| | The proxy | The cluster | The proxy, with TLS on both sides | The cluster, with TLS |
|---|---|---|---|---|
| HAProxy 3.2 | 585 | 3,340 | 990 | 3,420 |
| The gateway, with a connection for each call | 590 | 2,960 | 950 | 3,140 |

[Shared connections](../decisions/shared-connections.md) leave the cost of such files about the same, and save the servers a tenth on files of 4 KiB. A large download costs the gateway 0.75 ms for each MiB, which is 60% more than on a connection of its own. With TLS to the servers it is 1.2 ms, which is 17% less.

[Direct reads](../decisions/direct-reads.md) add to that. They cost the gateway a fifth more for each call of an old fleet, and 13 to 23% more for a large download, on which they save the servers a third. Servers then send each byte of a cold read once.

## Other work

- **Moving 5,000 routes** with no load is complete 0.6 s after the boundary, with files of 20 KB or 600 KB ([method](runs-on-one-machine.md#a-move-of-5000-routes), `be8b1f7`).
- **Refilling a server** runs at 701 MB/s when idle, and 220 at 70% of capacity, where the p99.9 goes from 34 to 151 ms. Files of 17 KB reach 225 and 76 MB/s (one run of `baton-lab refill`, with `--files 16000` or `--size 17000 --files 80000`, `8728abc`).
- **Versioning** costs 1.2 times the CPU and 1.5 times the p99.9: 15 ms (13 to 16) against 10. While a rule is removing versions, the p99.9 is 3 times as long ([method](../decisions/versions.md#cost)).
- **A key with 100,000 versions,** or from which that many were removed, takes at most 1.07 times as long to GET or PUT as a key with one, on three busy cores ([method](../decisions/versions.md#a-key-with-100000-versions)).
- **A dead server's 2,000 routes** can bear another fault after 3.5 s, and a dead zone's 40,000 after 7.8 s (one run of `baton-lab stand-ins` each, on four cores of a busy machine: [method](../decisions/stand-ins.md#measurements)).
- **A server with 100 million records** and pieces, but no bytes, has 14 GiB of indexes and takes 1.2 GiB of memory. It is ready 0.3 to 0.7 s after a crash ([method](../decisions/bounded-free-space.md#measurements), `5d3a7b4`).
- **An idle server** among 120 takes about 1% of a core ([method](../decisions/an-idle-server.md), `ef51995`).

## Events and a standby

    TMPDIR=/dev/shm BATON_CACHE=64MiB taskset -c 0-5 ./baton-lab standby --east-cores 6-17 --west-cores 18-31 --set grace=2s --rounds 1 --span 15s --worker-flag=--copies=256

Two sites of six servers share the VM, 80 ms apart, with encrypted data in memory. The primary runs at 70% of its capacity, and there are two workers. For the first column, add `--size 300000 --buckets 1000 --new-keys 0.02 --cut 1m`. [The journal](../decisions/proving-a-standby.md#the-goals) has the commits and every run.

| | Files of 300 KB, about 5,700 calls a second | Files of 12 KB, about 15,000 |
|---|---|---|
| From a write to its event, p99 | 0.44 s (0.38 to 0.46) | 0.68 s (0.65 to 0.90) |
| The longest lag, when calm | 2.4 s (1.5 to 2.6) | 1.3 s (1.3 to 1.4) |
| The longest lag as every route moves, and a server and a worker are killed | 6.1 s (6.0 to 6.2) | **29 s** (28 to 48). The primary is overloaded, with a p99.9 of 4 to 9 s |
| The primary's calm p99.9, alone | 26 ms (18 to 30) | 25 ms (19 to 25) |
| And with the standby | **112 ms** (77 to 194) | **67 ms** (39 to 102) |
| A switch, from one site's last write to the other's first (six runs) | 2.1 s (1.6 to 2.2) | 2.3 s (2.2 to 7.0) |
| Catching up after a cut, with the load ended (one run) | 300 MB/s, after a minute | 4,200 files a second, after ten minutes |

At half of capacity, with files of 12 KB, the standby makes the p99.9 1.1 times as long (1.05 to 1.5), and the lag in that storm reaches 22 s (15 to 23). With the default of 1,024 copies and 12,000 calls a second, it reaches 5.5 s (5.4 to 5.7). With that default the standby caught up after a cut of 30 s at 6,200 files a second (6,200 to 7,100).

## Many machines

These were AMD EPYC VMs in three zones, which spent CPU on the tunnels of their network. The Go client sent 22% PUTs, for about a minute or less. The links have the commands.

- **[60 servers](../decisions/lanternlys-whole-load.md#60-servers) of 4 vCPUs** do 35,600 operations a second at 300 KB (35,100 to 37,200). With even traffic each does 88 to 92% of what it does among six, or 81% at 4 KiB (`58e6f74`, `09d083f`).
- **[190 servers](../decisions/lanternlys-whole-load.md#190-servers) of 6 vCPUs** did 62,000 a second in one run. At 44,800, 5,000 routes moved and a server lost power. In two runs the p99.9 was 310 and 423 ms, against 374 and 503 before, and 0 and 11 of 2.7 million calls failed (`e1f4e30`).
- **[1,020 servers](../decisions/splitting-by-strain.md#1020-small-servers) on 240 vCPUs** were suddenly given 50,000 skewed requests a second at 4 KiB. While hot buckets split, 2.4% failed in the first minute, and 0.13% in the next (one run, `09d083f`).
- **[1,000 servers](runs-on-many-machines.md#1000-servers) of 1 vCPU** moved 50,000 of 200,000 routes in 3 s. When a zone lost power, no call failed or waited over 1.0 s (one run, `42b8337` †).

[Sixty shared VMs of 8 vCPUs](the-target-on-sixty-machines.md) **missed the target of 115,000 calls a second**. Steal was 5 to 10% on the median one, and 60% or more on the worst (one run each, `e5de552b`).

- With stock clients, gateways and files of 60 KB, they served 89,500 a second and failed 22%, while 62% busy. At 57,600, no call failed in a move of 5,000 routes with a loss of power, or in the rebuild of a dead server.
- As 1,020 servers, they served 50,000 small calls a second through such a move, and failed none. The loss of a zone then failed 5%.

