# A sick server that clients are using

## The problem
The storm's good figures came from clients that avoided the victim. Real ones cannot know which server that is. With clients on every server, a hung disk on one of twelve put the p99.9 at their timeout of 5 s.
Through `deploy/nginx.conf`, a paused server kept its share of the requests for as long as it was paused.

## A hung disk
The other servers' files were fine, and so were the quorums. But a server applied a config only once it had synced it. With its disk hung it never learned of the new windows,
so every request that entered through it waited, GETs too.

| Option | Why not, or why |
|---|---|
| Fail the readiness check sooner | Not built. It helps only behind a balancer, and a disk that is merely busy would take every server out at once. |
| Redirect clients to another server | Not built. A signature covers the host. |
| **Two configs: the newest, and the newest that is saved** | Chosen. |

A coordinator promises nothing that a restart could take back: its writes count only once owners have synced them, under a config that *they* have saved. So coordinating goes by the newest.
Answers as an owner or a holder, drops, marks and reports go by the saved one. The changes that wait for the disk are bounded, and past 16 MiB one snapshot replaces them.

The simulator's probes had always avoided the faulty server. They now use it if only its disk is slow, under the same time limits. Seeds cannot show why the *saved* config is needed, since
that takes the loss of the control plane, so a script watches which version the server names. Its first form passed under its mutant: a server whose disk has hung says nothing at all unless it is given a request.

The log and the spool are on the same disk. A line that takes over 20 ms makes later ones queue, and a spool write that hangs for 100 ms makes later ones stay in memory.
The injected fault stops only syncs, so those two have unit tests and no measurement.

## A frozen server
nginx has no active checks in its free edition, and a read timeout short enough to matter would cut off slow, healthy requests. So HAProxy's configuration is shipped beside it.

- **Least connections does most of the work.** A frozen server keeps the requests that it has, and so gets no more. On the one load machine whose count was read, three pauses caught nine requests.
- **The check frees those.** Two failed checks take under a second, and the server's sessions are then closed. HAProxy does not send a write again: the client does.
- **That broke graceful stops.** A stopping server closed its port, which fails a check too, so its last uploads would have been cut. `/-/balancer` answers 404 while it stops,
  and the port now stays open until those requests have ended. Checking the monitoring port instead was rejected, since that port is optional and is not the one that clients use.

## Measurements
Twelve 4-vCPU AMD EPYC VMs in three zones, with disks capped at 100 MiB/s, 2 s of skew and `grace=2s`. Their network ran through tunnels, with round trips of about 2 ms.
Three more machines each ran this against every server, for 9 GB of files and 4,100 operations a second. That is 70% of the 5,850 that 0.2.0 was found to sustain there; the capacity was not measured again.

    baton bench --buckets 5000 --keys 2 --size 300KB --tail 1 --puts 0.22 --deletes 0 --heads 0 --lists 0 --new-keys 0 --timeout 5s --rate 1367 --start-at TIME --samples FILE
    baton move --routes 5000 --replace 3 --at BOUNDARY
    baton-lab scale merge --boundary BOUNDARY *.samples

The first boundary came 50 s into a run, and the next ones every 42 s. One server failed at each, for 12 s. A calm span has no move and no fault.
No call failed, and every promise held in all ten runs. Each cell has the p99.9 in ms, and in brackets the waits over 1 s of about 123,000.

Plain clients with no balancer. The two builds ran alternately, as two clusters on the same machines:

| | 2b4720e | 7f02bbe |
|---|---|---|
| Calm | 2,133 (793); 160 (4); 160 (1) | 219 (5); 182 (4); 178 (3) |
| A hung disk | 5,517 (2,562); 6,042 (3,396); 6,804 (3,658) | 205 (3); 223 (2); 175 (0) |
| A disk 100 times slower | 1,034 (185); 1,028 (482); 768 (38) | 246 (4); 366 (19); 193 (4) |

The first calm span of 2b4720e was disturbed, probably by the other cluster, which was still refilling a server. The goal of 1.5 times calm is met for a hung disk, and in two runs of three for a slow one.
**"None over 1 s" is missed, but so it is when calm.** Those waits are just over a second, and neither HAProxy nor the Go client had any. A lost SYN, from a load generator that opens connections in bursts, would look like that. It was not confirmed.

With a863880, and its client's first change to conditional writes, which this load does not make. The three boundaries of a row were in one run, and the old build was not run. Each cell has the p99.9 and the longest wait. None was over 1 s.

| | Plain clients through HAProxy, on each load machine | The Go client |
|---|---|---|
| Calm, one span | 112, 388 | 119, 444 |
| Paused | 133, 952; 148, 895; 130, 967 | 119, 358; 216, 517; 150, 489 |
| Cut off and its power cut | 139, 536; 141, 848; 166, 819 | 145, 439; 193, 428; 145, 458 |

The Go client's medians are 1.3 and 1.2 times calm, and one run of each is over 1.5. The plain client is the load generator's, which backs off for at most 25 ms. An SDK adds its own back-off to the few calls that HAProxy breaks off.

**One figure got worse.** On one idle 32-vCPU VM, `baton-lab storms -- '--fault pause'` has files of 12 KB and clients that avoid the victim. Run alternately, 2b4720e had a p99.9 of 22, 26 and 22 ms, and d7aa2eb had 39, 27 and 65.
The host kept the cores waiting in that last run. The guess was the [new pacer](repair-under-load.md), which gives pre-copy half a task where it had an eighth to a quarter. That was wrong:
in a second series half a task gave 35, 33 and 32 ms, and an eighth gave 28, 33 and 64. So about 10 ms were lost somewhere between the two commits, and the cause is not known.

## Again, with the new admission and caches
The same twelve servers' shape, but six load machines, each with `--keys 1` and a sixth of the rate. Boundaries came every 36 s. Each cell has the p99.9 and the longest wait in ms.
No call failed, and every promise held. With caches, routes and groups were complete 0.2 to 1.4 s after the server was back.

| Clients | Calm | One server | Three boundaries | Commit |
|---|---|---|---|---|
| Plain | 235, 1,132 | Hung disk | 198, 683; 189, 1,059; 187, 1,064 | 9fc03aa |
| | | Slow disk | 197, 1,037; 183, 1,035; 159, 435 | |
| HAProxy | 123, 726 | Paused | 130, 918; 131, 923; 129, 924 | 9fc03aa |
| HAProxy, 2,400 a second | 105, 224 | Paused | 108, 910; 104, 893; 107, 912 | 5530db8 |
| HAProxy, 3,460 a second, with `--cache 0` and the page cache dropped every 250 ms | 184, 699 | Paused | 168, 934; 153, 958; 154, 961 | c2c3312 |
| Go client | 124, 341 | Paused | 189, 418; 187, 426; 181, 500 | 5530db8 |

The Go client is at 1.5 times calm, which is the goal's edge, and worse than its 150 ms before. We do not know why. At 2,400 a second the p99.9 meets its goal of 120 ms.
The longest wait does not meet 250: it is HAProxy's two failed checks.

**The waits of just over a second are not in the servers.** They now log every request that takes over 1 s, and logged none during the plain clients' run. The clients had 17 such waits,
and their kernels sent 26 SYNs again (`nstat`). No listen queue overflowed where we looked, on the machines below. So a lost SYN fits, though we matched no wait to its packet.

**A first set of machines gave far worse figures**, at f9dcceb with three load machines. With plain clients the p99.9 over the whole run was 4.9 s, and the first calm span's was 3.0 s. The servers again logged no slow request.
The hosts stole up to 7% of the CPU, one server sent 85,000 segments again, and the clients sent 2,200 SYNs again. Through HAProxy one load machine fell behind and 28,143 of its calls failed.
Servers also queued and shed some calls in that run, and one call on another machine failed with `SlowDown`. We took new machines and halved each client's share. The old build was not run there,
so that the network alone was at fault is an inference.

**A mistake in our script filled every disk.** Each run keeps files of its own, and the fourth found no room. A run of the Go client then overwrote files on full disks, while two schedules paused servers and one restarted them all.
Every promise held, but 36% of the calls failed, GETs among them. They began to fail in the first second, before any pause. PUTs got 503 for want of room and were sent again with their bodies, and
reads of bytes between servers then took over a second. We think that those retries filled the links. Refusing such a PUT before its body is read would be the next thing to try.
