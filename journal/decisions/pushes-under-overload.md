# Pushes under overload, and two other slow recoveries

**Problem.** [Against 0.6.0](../runs/hard-cases-against-0.6.0.md), a cluster served only 71 to 88% of its capacity when offered twice that, and was slower to recover from a zone's pause.

**Result.** An overload turned the gateway's pushes off. With that mended it serves about 89%, so **the goal of 95% is still missed.** The zone's return is about as quick as in 0.6.0 at the same load, and fails fewer calls.

All runs were on 32-vCPU AMD EPYC VMs, with up to four clusters side by side and data in memory. The hosts changed a core's speed by a third within minutes. The scripts of `shared/limits` check only statuses.

## Where the capacity went

In one run 0.6.0 had a capacity of about 1,660 calls a second, and served as many at 200%. The new build had 2,020, and served 1,730. So it was no slower under overload, but lost what it had gained.

The counters showed it: about 400 uploads a second were pushed flat out, and **none** at 200%. Each GET under way has a loan of 1 MiB for its answer, and pushes stopped once half of that memory was lent. With 8 GiB that is at 125 GETs, and an overload keeps about 300 waiting at the servers.

[Switches in one build](../patches/pushes-under-overload.patch) gave these, in steps of 11 s. The second series had a host that often held the VM up, so its low figures say little.

| Series | The switch | Calls served a second, median (range) |
|---|---|---|
| 1 | None | 1,735 (1,648 to 1,799) |
| 1 | Push whatever the grace. It was zero, so this **wrong guess** changed nothing. | 1,783 (1,412 to 1,790) |
| 1 | No failover after a refusal, of which there were 450 to 600 a second | 1,760 (1,700 to 1,886) |
| 1 | One throttle for all buckets, so that servers refuse 600 calls a second and not 3,000 | 1,630 (1,585 to 1,662) |
| 2 | None | 1,546 (1,016 to 1,721) |
| 2 | Pushes ignore the loans | 1,788 (1,468 to 1,907) |
| 2 | No bound on loans at all, which also keeps every direct read | 1,876 (1,065 to 1,954) |
| 2 | That, and no failover | 1,859 (1,392 to 1,999) |
| 2 | That, and one throttle | 2,002 (1,131 to 2,059) |
| 3 | None | 2,198 (1,846 to 2,441) |
| 3 | Pushes ignore the loans | 2,280 (2,239 to 2,360) |
| 3 | That, and none while the gateway is behind | 2,280 (2,062 to 2,362) |

## The fix

Pushes count in a memory of their own. They hold only bytes of bodies that the gateway keeps anyway, and outlast those by moments. At worst that is another 64th of its limit.

`STEPS=70,200,200,200 2-goodput.py` ran on two clusters, three times for each build in turn.

| At 200% | Before (f4232973) | After |
|---|---|---|
| Share of capacity served, median (range) | 0.81 (0.72 to 0.88) | 0.89 (0.79 to 0.95) |
| Calls a second | 2,220 (1,953 to 2,460) | 2,370 (1,979 to 2,551) |
| p99, ms | 336 to 988 | 354 to 783 |
| PUTs and GETs refused | Within 7 points | Within 3 points |

Left out are the first run before the fix, whose host held the VM up (0.85 to 1.13, at 1,712 to 1,890 calls a second), and two shares of 1.08 after it, whose capacity was read too low. The ranges overlap.

**What stands in the way** is probably the 3,000 refusals a second. The gateway's throttle is for one bucket, and sees too few calls of each of 500. One throttle for all served about the whole capacity in four steps of five with pushes, though it gained nothing without them. It would refuse a quiet bucket beside a flood. A fair one is a new mechanism, and was not built.

In some steps the gateway's window of reads stays full, and the median wait is 300 to 700 ms in place of 170. Why was not found.

## A zone's return

`2-recovery` offers a share of the capacity that it has just measured, so 0.6.0 had been offered a fifth less. Here both got the same rate, a share of the new build's capacity of 1,920 to 2,150. Each cell has four runs of `FAULTS=pause`.

| Load | Build | Normal after, s | Failed in the 20 s after it, % | Cores of 3 in use before; after |
|---|---|---|---|---|
| 65% | 0.6.0 | 4; 4; 4; 2 | 1.1; 3.2; 3.5; 0 | 2.2; 2.5 |
| 65% | New | 2; 0; 2; 2 | 0 | 2.2; 2.3 |
| 80% | 0.6.0 | 4; 7; 8; 4 | 4.9; 6.3; 6.7; 3.1 | 2.7; 2.8 |
| 80% | New | **16**; 4; 6; 5 | 0 | 2.5; 2.7 |
| 80% | New, with `stand-in-after=1m` | 3; 0; 7; 0 | 0; 0; 0.8; 0 | 2.5; 2.7 |

The return brings 220 to 400 MB of repair and the stand-ins' routes to cores that are five sixths full. 0.6.0 refused the backlog, and the new door waits it out. In the run of 16 s the cores stayed 97% full. Nothing was changed: refusing sooner would fail calls, and later stand-ins would leave routes exposed for longer.

## A starved gateway

`baton-lab starve` ran beside all this, since pushes cost the gateway CPU. It did worse than [before](../runs/hard-cases-against-0.6.0.md#overload), with and without the fix. The run ends 38 s after the CPU is back, and calls that are still waiting then count as failed.

| Build | Its capacity, and the seconds until it was normal |
|---|---|
| Without the fix | 1,740: 16. 2,496: 35. 2,038, 2,512 and 2,731: not by the end. |
| With it, or its switch | 1,792: 19. 2,364: 34. 2,191, 2,297, 2,481, 2,496 and 2,685: not by the end. |
| With no pushes while the gateway is behind | 2,317 and 2,436: not by the end |

In the run at 2,685, alone on a quiet VM, a call cost the gateway 390 µs with 128 clients, and 460 to 600 with 8,000 waiting. The load left it 530 for each, so the backlog hardly shrank. There were no hedges or failovers. Half of its CPU went to system calls, and 3% to collecting garbage. Why a call costs more then was not traced.
