# A gateway whose own link stalls

**The problem.** [On sixty servers](../runs/sixty-servers-with-direct-reads.md), a host stole five of one gateway's eight vCPUs. That gateway needed less than one, yet it failed over twice for each call, and calls waited up to 19 s.

## How it was repeated

    baton-lab fleet local ./baton --servers 12 --buckets 400 --rate 200 --duration 26s --cache 16MiB

That ran on four cores of a busy AMD EPYC VM, with its data in memory. Routing rules sent all packets of the servers' S3 ports through a TUN device, whose one thread put them back after 1 ms.
That is the gateway's link: one queue of 1,000 packets for both directions, at a set rate. For 22 s it stalled 60% of the time, for 20 to 620 ms at once. The load needs 74 MB/s. **Each row is one run.**

| The link's mean, MB/s | Build | Hedges; failovers | Packets dropped | Retries; calls that failed | Median; p99; p99.9, ms |
|---|---|---|---|---|---|
| 88 | Before (97111c8a) | 1,115; 3,272 | 2,827 | 419; 5 | 2,197; 14,859; 20,849 |
| 88 | With the grace, and with pushes | 99; 0 | 208 | 8; 0 | 269; 3,740; 6,338 |
| 88 | And no pushes past a grace of 0.5 s | 137; 0 | 0 | 1; 0 | 104; 1,446; 2,289 |
| 88, and less for 6 s of a busier machine | Past 1 s, as now | 65; 0 | 3,054 | 343; 4 | 1,717; 14,938; 18,711 |
| 72 | The same | 109; 0 | 524 | 30; 0 | 495; 5,628; 8,600 |
| 72 | And fewer reads under way | 88; 0 | 0 | 2; 0 | 597; 5,766; 6,258 |
| 56 | Without that | 71; 0 | 2,370 | 300; 5 | 1,665; 14,057; 21,501 |
| 56 | With it | 86; 0 | 0 | 0; 0 | 874; 11,565; 12,177 |

The first row has the signs of the real run: up to 500 failovers a second for 200 calls, and a longest wait of 23 s. Direct reads also fell to a third.

## The cause

A probe waits on the link like anything else, and after 1 s its server counted as silent. Leaving a silent server is free of the budget, and a GET's first attempt goes on beside its second.
Any answer made a server live again, so there was always one to go to. Each call thus went to several servers, which lengthened the queue that had made the probes late. Reads from holders, dials and connections had fixed times of their own.

## The rule

**Every wait for a server is longer by a grace: four times the median lateness of the servers that answer.** A server's lateness is its slowest probe of the last 2 s. Under 50 ms there is no grace. While there is one, no call is hedged merely for being late.
Dead servers answer nothing, so they earn no grace even as a majority, and they are left as quickly as before. A minority of slow ones does not move the median.

The same number says that the link has no room. Pushes stop past 1 s, since they triple an upload's bytes there. And the reads under way are bounded in inverse proportion to it, so that a backlog waits in the gateway, where it delays no reservation.

## What failed, or was not taken

- **The probe's own time alone.** Once the delay for hedges has grown to 1 s, a probe starts that far into a stall, and sees only its end. In the test in fake time, a quarter of the calls were still hedged. A late probe now counts the call's wait before it.
- **Hedging after the grace.** On a link that was too narrow, 11% of calls were still hedged.
- **The waits of calls in place of probes.** Slow disks would then delay the hiding of a dead server. Not built.
- **Charging failovers to the budget.** The loss of a zone could use it up. Not built.
- **`tc` as the link.** Changing a class's rate left it a debt, so it carried a third of what was meant. It showed the same collapse.

## What it costs, and what is left

- A client that is over 50 ms from its servers always has a grace. It hedges only away from a server whose probe is late.
- Where full links make most probes late, as they may flat out, a dead server is left that much later. One stall of the gateway's machine can suspend hedges for 2 s. Neither has been measured on separate machines.
- A call needs two to five trips over the link, and no rule hides that. A machine that stalls for hundreds of ms will still set the p99.9 of 48.

## The reads that no server sees

The bound on reads under way hid an overload from the servers, so nobody refused it. It is now a queue of `sys/turns`, which refuses by the servers' rule, unless the gateway is behind or has a grace.
In that queue the newest read does not go first for a client that has left, as it does in the queue for the cores.
