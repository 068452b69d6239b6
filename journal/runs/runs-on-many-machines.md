# Past runs: 60 and 1,000 machines

These are the runs that the manual gave up to release 0.2.0, in the words that it used then. [Performance](../../docs/reference/performance.md) has the current figures.
Until commit `a88d27e`, files' bytes moved with their routes and there were no groups. Run a command at the commit that its figure is from.

All machines were AMD EPYC VMs with 4 GiB for each vCPU and a virtio disk with ext4, whose fsync takes under a millisecond. Their network ran through
tunnels on their own cores, with round trips of 1 to 2 ms. Under load, Baton took about half of the CPU in use, and the tunnels and the kernel the rest. The VMs' speeds differ by up to a factor of two.

## Method

Set the machines up as in deployment, in three zones, and build the measuring tool with `go build ./cmd/baton-lab`.
Each load machine runs `baton bench` on keys of its own, and checks every answer that it gets. `merge` works out exact percentiles over the seconds in which all of them ran.

    MIX='--client routing --puts 0.2074 --deletes 0.01 --heads 0 --lists 0 --keep'    # 25 writes to 90 reads, 4 KiB
    baton bench $MIX --seed $N --start-at 2030-01-01T12:00:00Z --samples $N.samples LOAD    # on each; the tables give LOAD
    baton-lab scale merge --boundary 2030-01-01T12:00:30Z --by-second *.samples

Times to settle come from polling `baton status` about three times a second, so they are upper bounds.

## 60 servers

Each had 4 vCPUs. The control members shared one more VM, and the load came from VMs with 8 vCPUs. The servers' clocks were set with `date -s`, evenly over 2 s.
The commit is `98bdd8e`, or `44628f2` where marked †. No call failed and no promise was broken in any of these runs.

### The storm at Lanternly's rate

Ten machines each ran `--buckets 40000 --keys 2 --rate 11500 --tricklers 2 --duration 57s`: 25,000 writes and 90,000 reads a second, with the boundary 30 s in.

    baton move --routes 5000 --replace 3 --at 2030-01-01T12:00:30Z    # 12 s before; they are the 5,000 busiest, with 2 GB
    baton move --routes 1000 --in 7s                                  # 0.3 s after the fastest clock gets there

Within 0.7 s of that clock reaching the boundary, one server lost power and its unsynced writes. It started again 12 s later.

| | Goal | Run 1 † | Run 2 | Run 3 |
|---|---|---|---|---|
| p99.9 wait in the 17 s before the order | | 27 ms | 33 ms | 26 ms |
| p99.9 wait, from -5 s to +25 s | twice that | 35 ms | 40 ms | 42 ms |
| Longest wait in the run | | 91 ms | 144 ms | 116 ms |
| Settled, from the fastest clock's boundary | 5 s | 1.0 s | 1.1 s | 1.1 s |
| Complete, with the outage and the second move | | 15 s | 15 s | 15 s |
| Operations checked | | 8.5 million | 8.5 million | 8.5 million |

### The most that they take

Twenty load machines, one run of each, for 20 to 55 s. Waits are those of GETs and PUTs.

| Load of each | Operations a second | p50 | p99.9 | Baton's CPU for each |
|---|---|---|---|---|
| `--buckets 40000 --keys 1 --rate 11500`, twice Lanternly's rate | 230,000 | 4 ms | 119 ms | 320 µs |
| `--buckets 40000 --keys 1 --workers 192` | 330,000 | 8 ms | 173 ms | 240 µs |
| The same with `--zipf 0` † | 343,000 | 8 ms | 59 ms | |
| `--buckets 4000 --keys 1 --workers 64 --size 300KB --zipf 0` | 42,500, or 12.7 GB/s | 22 ms | 1.1 s | 2.0 ms |
| The same with the default skew | 18,100 | 9 ms | 10 s | |

At 12.7 GB/s each load machine moved 640 MB/s, about the most that its tunnel was ever seen to carry, and the slowest disks were falling behind.
With skew, 7% of the 300 KB requests go to one bucket, and the clients pile up behind its owners' writes. `split-ops` counts requests and not bytes, so it does not split.
**Lanternly's full rate has not been run with 300 KB files.** It is 35 GB/s, beyond this network.

### From 6 servers to 60

The same 60 machines ran as ten separate clusters of six, all at once, each with two load machines and `--buckets 4000 --keys 1 --workers 192`.
They did 40,200 to 46,400 operations a second each, at 190 µs of CPU for each: 7,290 for each server. As one cluster they did 5,500 for each server.
That is **76%, and the goal of 85% is missed**. Skew explains little of it, as the table above shows. A server among 60 talks to 20 peers and 20 clients instead of 4 and 2, which probably
leaves fewer messages to share a packet and a system call.

## 1,000 servers

987 VMs with one vCPU, and 13 larger ones that also ran the three control members (8 vCPUs) and ten load generators (4 vCPUs). There were 200,000 buckets of one route each.
The load was `--buckets 55000 --keys 1 --zipf 0.5 --rate 5000 --tricklers 1`, or 50,000 requests a second. One run, at commit `42b8337`.

| Event, under load | Command | Goal | Measured |
|---|---|---|---|
| A new bucket reaches every server | `baton-lab scale spread` | 2 s | 0.13 to 0.30 s (three) |
| A plan for 5,000 routes does | `baton-lab scale spread --routes 5000` | 2 s | 0.31 s |
| 5,000 routes replace one owner | `baton move --routes 5000` | settled in 5 s | settled in 0.9 s, complete in 1.4 s |
| 50,000 routes do | `baton move --routes 50000` | settled in 30 s | settled in 1.0 s, complete in 3 s |
| 328 machines of one zone lose power, the controller among them | | no failed call | none; the longest wait was 1.0 s |
| They start again 27 s later | | | every route complete in 10 s; the longest wait was 1.8 s |
| All those together | | no broken promise | none in 10.0 million operations, and no failed call; p50 2.8 ms, p99.9 307 ms |
| 990 machines lose power, the other 10 servers are killed, and all start at once | load: `--buckets 10000 --keys 2 --zipf 0.5 --rate 2000` | no broken promise | none in 1.8 million operations. Calls fail until 7 s after the start, and every route is complete after 18 s. |

| Cost | Goal | Measured |
|---|---|---|
| An idle server, over 2 minutes | under 1% of a core | mean 0.85%; 57 of the 327 sampled took more than 1%, and the most was 1.44% |
| The controller | under one core | 0.26 to 0.43 idle, and 0.4 to 0.8 under load and boundaries |
| The controller at its busiest, over 12 s | | 1.3 cores creating buckets, 1.4 when the zone returned, 1.8 in the full restart |
| Creating 40,000 buckets over S3, and the next 160,000 | | 6.4 s and 31 s |
| `baton status` at 40,000 and 200,000 routes | | 0.07 s and 0.15 s |
| `baton routes --json` | | 0.8 s for 16 MB, and 4.6 s for 81 MB |

**A hot bucket can swamp small servers.** With `--zipf 0.9`, one bucket took 2,500 requests a second, more than its one-core owners could carry, and about 4% of calls failed.
A route splits at `split-ops`, 5,000 by default, so set that below what one of your servers can do. No split spreads a single key.

### What grows

| | With | Measured |
|---|---|---|
| A server's connections | its peers: up to four for each of about 20. Plain S3 clients make it call any server, and a connection closes after 5 idle minutes. | 86 among 1,000 servers, 90 among 300 |
| A control member's connections | two for each server | 610 for 300 servers |
| The config on disk and on the wire | routes, and the plans that are kept | 4.8 MB for 200,000 routes |
| A server's memory, holding no files | all routes, not only its own | 330 MiB for 200,000 routes |
| A control member's memory | routes | 330 to 580 MiB; 1.1 GiB in the full restart |
| etcd's writes | changes, however many routes each has | none when idle; 11 for the 5,000-route move, 32 for 50,000, 63 for the full restart, 7,300 to create 200,000 buckets |
| What the members send | servers × routes that change | 2 MB/s idle; 2.1 GB for the 50,000-route move; 3.6 GB for the zone's return; 5.4 GB for the full restart |

## 100 million records on one server

Three servers with 4 vCPUs and 16 GiB each owned all of 2,000 buckets, and a fourth stood by (`--set split-ops=0`). The load ran on the machine of the server that was measured.
One run, at commit `88a17fa` with `15bdd3b` applied.

    baton bench --buckets 2000 --keys 1 --duration 1s --keep    # then wait 40 s, until the servers have saved their cursors
    baton-lab scale fill DIR --have 5000 --keys 50000               # on each of the three, while it is stopped
    baton-lab scale read --keys 50000
    baton bench --buckets 2000 --keys 5 --rate 2000 --duration 15s --keep

`fill` writes records with random names and ETags straight into the index. **They have no bodies**, and the index still fits in the page cache.

| Records on each server | Goal | 1 million | 10 million | 100 million |
|---|---|---|---|---|
| Index on disk | | 98 MiB | 990 MiB | 9.4 GiB |
| Peak memory of the process under the reads and the load | under 4 GiB, and flat | 673 MiB | 864 MiB | 858 MiB |
| `kill -9`, an emptied page cache, and a start: until ready (three times) | 5 s | 0.16 to 0.22 s | 0.29 to 0.40 s | 0.56 to 0.73 s |
| Until all 2,000 routes have been renewed, pulled and completed | | 0.9 s | 0.9 to 1.0 s | 1.1 to 1.3 s |
| CPU for all of that | | 0.4 s | 0.5 to 0.6 s | 0.6 to 0.8 s |
| The same restart after missing 50,000 writes of 4 KiB: until complete | | 5.1 s | 5.0 s | 4.4 s |
| CPU for that | | 3.5 s | 3.3 s | 6.0 s |
| GET of a random old record, p50 and p99.9 | | 1.8, 5.6 ms | 1.8, 6.0 ms | 2.2, 9.4 ms |
| GET under the load | | 2.3, 6.0 ms | 2.2, 5.9 ms | 2.3, 7.2 ms |
| PUT under the load | | 3.7, 7.8 ms | 3.5, 8.2 ms | 3.6, 10.7 ms |
| Copying a route of 50,000 files of 20 KB onto it, from `baton move --in 0s` until complete | | 18 s | 16 s | 18 s |

So a pull's cost follows the writes that were missed. A hundred times the records doubles its CPU at most.

## Draining a dead server

First recorded in commit `4e466e0`.

On nine idle 2-vCPU AMD EPYC VMs in three zones, filled by `baton bench --buckets 300 --keys 70 --size 300KB --duration 1s --rate 1 --keep`, one with
1.95 GB lost power. `baton drain s7 --in 0s` had three copies of everything back after 6.2 s (one run). The two other servers of its zone took half each, for
which their disks need 2.6 s (372 MB/s by `dd conv=fdatasync`) and their network 1.6 s (609 MB/s by three TCP streams).
