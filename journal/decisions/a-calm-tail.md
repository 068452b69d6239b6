# The tail of a calm cluster

## The problem
With no move and no fault, the median wait was 3 ms and the p99.9 was 46. Percentiles name no cause, so `baton demo --explain` now shares out the time of the slowest thousandth.

    BATON_CACHE=64MiB baton demo --servers 12 --keys 1 --size 300KB --tail 1 --puts 0.22 --new-keys 0.05 --rate 3000 \
        --set grace=2s --set code-after=5s --fault none --replace 0 --second-move=false --explain

## What a wait must be
On such VMs a round trip on loopback takes 0.07 ms, a hop 0.34 ms for each MiB, and MD5 1.46. A synced write (`dd oflag=dsync`) takes 0.14 ms, and 0.38 for each MiB.
A GET is three round trips and two hops. A PUT is three round trips, two hops, the digest and two syncs. Past 1 MiB the steps overlap, and the slowest sets the pace.

| Files, and their typical size | GET: floor, ms | Median | p99 | PUT: floor | Median | p99 |
|---|---|---|---|---|---|---|
| 16 to 64 KiB, 40 KiB | 0.2 | 1.9 | 3.4 | 0.6 | 4.0 | 6.0 |
| To 256 KiB, 140 KiB | 0.3 | 2.1 | 4.1 | 0.8 | 4.3 | 7.1 |
| To 1 MiB, 430 KiB | 0.5 | 2.5 | 4.8 | 1.5 | 5.7 | 9.3 |
| To 4 MiB, 1.4 MiB | 1.0 | 3.8 | 7.3 | 3.6 | 8.2 | 16.6 |

That is one run of 9fd704e2 on a quiet 32-vCPU AMD EPYC VM, with `--rate 300 --buckets 1000`. The gap hardly grows with the size: about 2 ms for a GET, and 4 for a PUT.
It includes the generator's own lateness. Waking idle threads is the likely rest, and was not measured.

## BBR
On a quiet 32-vCPU AMD EPYC VM, with the data in memory (`--dir /dev/shm`), 79 of the 87 slowest calls were GETs of ordinary size. Their answers began after 2 ms, and their bodies took up to 127.

The first guess was a lost wake-up, since a download waits just 100 ms for its socket before it spools. That was wrong. The machine's congestion control was BBR, which paces a connection at the rate that it has lately measured.
In network namespaces of their own, on six cores of a busy machine at 600 calls a second, 16 of the 18 slowest calls were GETs with a mean of 49 ms in the body under BBR. Under Reno the slow GETs spent 2 ms there.
The servers' CPU for each call was 4,011 and 3,811 µs, in one run each.

Asking operators to change a sysctl is no fix, and BBR is right for a browser far away. So a connection has BBR only if its handshake took 3 ms or more (`client/shared/congestion`). That covers the S3 port, the gateway, the peers' port and the Go client.
A stock client's own uploads are still paced by its own kernel, and a few of them wait 50 to 100 ms in the part `client`.

**The first fix made the median worse.** It replaced BBR after the handshake, and such a socket stayed paced. The table by size showed that, where the overall figures had not. BBR is now set aside before the handshake.

**The second did nothing on the S3 port.** It was handed a listener that was already wrapped, and found no socket. Its medians were as good as BBR's because it was BBR, and one lucky run had no long body. The next run on a quiet machine had them again.
`congestion.Listen` now makes the listener itself, and `TestAServersPortsBeginWithoutBBR` asks the kernel.

Clusters of six servers ran side by side, on two cores each of a busy machine, at 200 calls a second:

| | Median GET of 256 KiB to 1 MiB, ms | Of 1 to 4 MiB | Longest GET of 64 KiB to 1 MiB |
|---|---|---|---|
| BBR | 2.8 | 5.3 | 109 |
| Cubic after the handshake, beside that | 4.7 | 9.1 | 41 |
| The same, beside the next | 4.3 | 8.3 | 29 |
| Cubic before the handshake | 2.4 | 4.7 | 31 |

## Coding a backlog
On the VM's disk, nearly all of the slowest calls were PUTs in one second, five seconds into the load, and they had waited for `writing bytes` on every server. That is when the 1.5 GB that was written beforehand comes due.
A busy server allows 2 MiB of background work, but any one turn is let in, and a batch of coding takes up to 9 MiB. The batches followed each other with no gap.

A turn of upkeep that exceeds the allowance is now followed by a rest, of up to 250 ms, which makes the average fit. Repair goes on meanwhile.

| The command above, alternately | p99.9, ms | Longest, ms |
|---|---|---|
| 4d6f2049 | 98, 150, 93 | 170, 212, 193 |
| With the rest, f1abefa3 | 47, 36, 61 | 112, 74, 108 |

The host kept the cores waiting in the first two pairs, and not in the third. With `--await-coding`, which leaves no backlog, 4d6f2049 had 44 ms in one run.
**The cost** is that a busy server codes a backlog up to 4.5 times more slowly, unless its turns are quick and its cores idle, which raises the allowance. That rate was not measured.
Smaller batches would do the same, and would give back the CPU that batches save.

**The goal, half of 46 ms, is missed.** What is left is PUTs that wait for a sync while twelve servers share one device, to which they write about 950 MB/s of the 2,000 that it takes. With the data in memory the PUTs' p99.9 was 16 to 24 ms, up to 4 MiB.
Whether the collector or a compaction adds to that was not separated.
