# Queues behind the front door

## The problem

The front door's seats were the only back pressure from peers and disks, and they refused beside idle cores. Without them, nothing would bound what waits for a slow owner or disk.
Owners and disks also served in order of arrival, so one bucket's flood delayed all the others.

## The choice

Each resource has a `turns.Queue`. [The manual](../../docs/internals/load.md#queues-behind-the-front-door) has the table. These parts differ from the plan, or needed a reason.

**Blobs are refused by their writer, and not by disks.** The plan had each disk refuse its excess. But three holders would each refuse some copies. A blob with one refusal needs repair, on a disk that is overloaded, and one with two has wasted a write.
Windows to each peer do not help: sixty writers' windows hold 960 MiB for one disk. One window for all of a server's blobs does, since every writer is a holder too. This is by arithmetic; the other way was not built.

**A window never drops a copy or holds a commit.** A third copy waits for its window until its timeout, as it used to wait in the connection. Commits count in the window of writes and never wait, so a backlog of them holds back the first query of new writes.
Rounds that have begun pass too. So no call that holds a place waits for one that needs a place, except for a new write in a key's line, which its timeout ends.

**Two syncs' worth** cannot be what the last two syncs carried, since any size then sustains itself. It is what a device of 1 GB/s writes in twice the fixed part of a sync, and at least 8 MiB.
A first version learnt that part only from small syncs, and let background puts wait for 5 s. Coding then stuck behind syncs of 4 s, in `TestCodingKeepsUpWhileEverySyncIsSlow`.

**No message cancels a read.** A read that has lost to its hedge stays in its queue until its time is up. A put is cancelled by the drop of its blob.

## Small calls on a full link

At full size a GET's query took 19 ms flat out. We guessed that it waited behind bytes on its own connection. It does not: it waits in the machine's queue for the link.

Six servers shared two cores, and their peer ports one `htb` class of 800 Mbit/s over `pfifo_fast`. 32 clients saved and read files of 300 KB, beside 100 HEADs a second. One run each.

| | A HEAD's median, ms | Its p99 |
|---|---|---|
| Before | 36 | 72 |
| The second connection from 64 KiB in flight, and not 512 | 38 | 66 |
| And `SO_PRIORITY` on that connection | 4.0 | 14 |

The priority stays. It does nothing for a queue that is in a switch or behind a tunnel, which may be what the run at full size had. Listings now count as bulk, since their pages used the small calls' connection.

## Choosing by reported load lost

Each answer told its server's calls in flight and recent wait, and the gateway took the quickest owner that had at most twice the fewest calls ([the patch](../patches/choice-by-reported-load.patch), with its script). A second variant used the waits that the gateway had seen itself.

Twelve servers shared six cores of an AMD EPYC VM, at half of capacity with files of 60 KB, behind eight gateways. Three servers were stopped for two thirds of the time. Each cell is the median and range of twelve runs' p99, in ms. No call failed.

| | By its own count, as before | By reported load | By its own waits |
|---|---|---|---|
| Calm | 19 (13 to 274) | 20 (15 to 781) | 23 (14 to 234) |
| Stalls of 10 ms | 45 (38 to 81) | 50 (36 to 284) | 50 (25 to 207) |
| Stalls of 200 ms | 226 (172 to 417) | 300 (209 to 497) | 255 (207 to 534) |
| Servers' CPU for a call when calm, µs | 1,212 | 1,274 | 1,202 |

Neither is better, so the old choice stays. Likely reasons: a stalled server reports nothing until it is well again; probes and hedges already go round it; and leaving a key's favourite owner misses its cache.
Prequal chooses among many replicas by fresh probes, and Baton among three by old answers. Machines that are steadily slower were not tried.

## What the queues cost, and whether they can deadlock

Both builds ran `baton-lab fleet local --servers 6 --buckets 2000` at once on the same four cores of a crowded machine, at 200 to 250 calls a second.
Servers took 4,981, 4,916 and 4,868 µs for each call without the queues, and 5,189, 4,960 and 4,845 with them. The p99.9 was 126, 161 and 313 ms against 112, 166 and 455. That machine was too noisy to judge the tail.

Random seeds never fill a window. So 60 seeds of `TestSeeds` and of `TestCoding` ran once with the windows and the disks' queues one call wide. None deadlocked. One read was late: a lost query held the only place until its timeout.

## What follows a zone's return (open)

The cause is repair. Six servers shared two cores, at about three quarters of capacity, and one zone paused for 5 s. It then fetched 230 MB in 3 s, at up to 90 MB/s, while the cores had a sixth to spare. The clients' calls that were served fell by a third.
A busy server's floor of 2 MiB under way bounds repair's concurrency, and not its share of the cores. Stand-ins matter little: without them the worst second's p99 was still 1,055 ms.

These are the 8 s after the return, at 950 calls a second, with an early version of the new front door. The machine was crowded, and the calm p99 ranged from 45 to 351 ms.

| | p99 of three runs, ms | Failed |
|---|---|---|
| As it is | 339, 450, 1,218 | 0, 0, 11% |
| Each fetch of repair takes a turn at its supplier's front door | 271, 608, 1,190 | 0, 0, 1.8% |
| Each is held for a second, which isolates the cause and is no fix | 100, 121, 163 | none |

[A later change](repair-fills-the-round-trip.md) took this up. Nothing was changed here. The likely fix lets the floor fall while no core is idle, except for last copies. It trades the time for which a blob has two copies against waits, so it needs runs on a quiet machine, and the fault tests.
