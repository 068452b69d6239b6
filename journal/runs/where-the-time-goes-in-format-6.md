# The main job at full size: where the time goes

These are runs of a6fdd5b9, one each. They are the base against which the work on format 7 is measured.

**The machines.** Sixty servers in three zones, one machine for the control members, and 32 for the load, each with a gateway beside a plain S3 client. All were AMD EPYC VMs of 8 vCPUs, with round trips of 2.4 ms.
Their network ran through tunnels on their own cores. Their hosts were shared: about one vCPU was stolen from the median machine, and over four from the worst. Speeds vary between runs.

**The load.** 40,000 buckets with Zipf traffic, log-normal files, 22% PUT, and encryption on. Half of the GETs were of cold, coded files, kept out of the page cache. A third of the saves replaced such a file, so coding and freeing never stopped.
Clocks were spread over 2 s. The settings were `grace=2s`, `code-after=10s` and `--cache 512MiB`. Every answer was checked, and none was wrong.

## The limit
With no store running, the sixty machines sent each other 18.8 GB/s in all, or 326 MB/s at the median. A disk took 1.7 GB/s. So the links bind first.
The least that servers must send is each byte that is read, once, and what coding moves: 0.78 + 0.11 bytes for each byte of the clients'. **That allows about 73,000 calls a second.** If servers also pass on two copies of each upload, it is 1.33, and 49,000.

| Files of 300 KB | Flat out | At 70% of that |
|---|---|---|
| Calls a second | **31,300**, which is 2.3 times from the limit | 21,900 |
| Bytes that servers sent, for each byte of the clients' | **2.2**, or 19.5 GB/s: the links were full | 2.2 |
| The median server's 8 vCPUs: Baton; the network; waiting for the disk; stolen; idle | 2.1; 1.8; 0.5; 1.0; 2.5 | 1.7; 1.6; 0.4; 0.7; 3.2 |
| CPU for each call in servers; in gateways, µs | 3,900; 810 | 4,700; 880 |
| Median; p99; p99.9, ms | 75; 411; 663 | 28; 234; 557 |

The machines mostly waited, and it was for their links. **A byte that is read crosses a server's link twice:** from its holders to a coordinator, and from there to the gateway.
A profile is flat: system calls 25%, waking and scheduling 12%, ciphers 8%, allocation 6%, copying 3%, and MD5 and checksums 4%.

## One call, at 70%
A hundredth of the calls asked for `Server-Timing`. This table leaves out the seven load machines that lost over a fifth of their CPU. Figures are ms.

| | In all | Outside the server that answered | Its body arriving | Bytes | Records | A turn |
|---|---|---|---|---|---|---|
| A typical GET of a recent file | 17 | 8.5 | | 2.6 | 5.8 | 0 |
| A typical cold GET | 24 | 8.6 | | 9.5 | 5.4 | 0 |
| A typical PUT | 46 | 16 | 11 | 0.7 | 18 | 0 |
| The slowest 1%, of which 9 in 10 are PUTs | 204 | 111 | 34 | 11 | 47 | 0 |

Two round trips and the transfer take about 6 ms. Flat out, a GET's small query takes 19 ms, probably since it queues behind files' bytes on the link. Gateways sent 5% of calls twice, and servers saw 1.5 requests for each call.

## Faults, at 70%
The first figure is from all load machines, and the second from those that kept four fifths of their CPU.

| Event | p99.9, ms | Longest, ms | Half done | 90% | The last | Why the last were last |
|---|---|---|---|---|---|---|
| Calm | 557; 278 | 1,797; 1,023 | | | | Starved load machines; then the most starved servers |
| **The main job:** 5,000 routes move, and a server loses power 3.5 s later | **723; 317** | 2,895; 789 | settled 0.1 s; complete 1 s | 0.1 s; 3.6 s | 1.6 s; 7 s | The dead server's routes waited for stand-ins |
| The same, with a server paused at the boundary | 1,327; 291 | 9,328; 938 | 0.1 s; 1 s | 0.1 s; 2.3 s | 0.6 s; 3 s | The same |
| A server dies and is drained: 2.8 GiB | see below; 214 | see below; 582 | | | 12 s, or 250 MB/s | Only its zone's 19 servers receive |
| A zone goes silent | see below; 534 | see below; 1,327 | stand-ins 4.7 s | 5.3 s | 5.7 s | |
| It restarts after 26 s | see below; **1,116** | see below; 2,434 | caught up 19 s | 33 s | 39 s | The four last servers had 2.1 to 4.7 vCPUs stolen |

The move's and the stand-ins' phases count routes, and the last row counts servers. **The handover itself does not show in the waits.** No call failed in the first three rows, though seven attempts beside the pause had to be repeated.
When the zone came back, the slowest 1% waited 446 ms for a turn, on servers with idle cores.

## A gateway that falls behind does not recover
During the drain, one load machine lost half of its CPU. Its gateway then hedged and dialled: from 0 to 6,800 failovers a second, and from 0.5 to 3.3 cores, until it had no descriptors left. It stayed so for the last 85 s of the run, though most of its CPU came back.
Its client retried without limit, and **4,294 calls were refused for over 60 s**, which breaks a promise. Three other gateways kept some calls waiting for over 10 s, and failed none. Over the runs at both sizes, servers logged 10,000 refusals of writes as "held up".

## Lanternly's rate, with files of 60 KB
Offered 115,000 calls a second, the sixty served **112,800**, on 1,420 µs each. The collapse of e5de552b, which failed 22%, did not come back.
But four of the 32 gateways fell behind as above, with a p99.9 of 5 to 63 s. The others' was 270 to 940 ms.

## 1,020 servers
The same machines ran 17 each, with 20,000 buckets, at 50,000 calls a second of 4 KB. No call failed for good.

| | p99.9, ms | Longest, ms | Notes |
|---|---|---|---|
| Calm | 449 | 1,578 | **3,400 µs of CPU for each small call**, and 1,100 descriptors on each server of the one machine that was read. Dozens of groups were always changing epoch. |
| 5,000 routes move, and a server is killed | 291 | 2,434 | Settled within 1.3 s |
| A zone goes silent: the first 15 s | **5,311** | 10,172 | 1,623 attempts got 503. Half of the stand-ins were in place after 11 s, 90% after 12 and all after 15. Live servers were counted as down meanwhile. |

## Not yet run at this size
A redeploy, which is what Lanternly does several times a day. Routes with their real 50,000 records each: these had under ten. A load of over five minutes. TLS to clients.

## One quiet machine
Six servers shared 8 cores of a 32-vCPU AMD EPYC VM, with new files of 300 KB and 22% PUT. Each cell is the median and range of three runs of 20 s, in turns.

| | Calls a second | CPU for each, µs | p99.9, ms |
|---|---|---|---|
| a6fdd5b9 | 5,206 (4,090 to 6,039) | 1,474 (1,271 to 1,821) | 113 (113 to 241) |
| The first version, 0f3f758 | 2,364 (1,729 to 2,441) | 3,071 (2,951 to 3,929) | 381 (358 to 433) |
| Ceph 16.2.15 | 1,552 (1,418 to 1,791) | 4,305 (3,780 to 4,541) | 600 (532 to 677) |
| A minimal prototype of the same design, which has no cache and encrypts no disk | 4,754 (4,530 to 5,640) | 1,315 (1,099 to 1,346) | 216 (170 to 229) |

So new files on busy cores are already cheap. The main job's old fleet, at part load, is not: a profile of it on one machine counted 5,710 µs for each call, against 2,130 for a lean prototype of the same design.
