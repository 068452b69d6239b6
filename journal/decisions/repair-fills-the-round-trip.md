# Repair fills the round trip, and the sweep takes a week

## The problem
Among sixty servers a dead one was rebuilt at 250 MB/s, and an emptied one refilled at 24 to 54 MB/s, both at 70% load. Yet on full cores repair took most of them.
Dumps of a refilling server's goroutines had nearly every batch waiting for a turn, and five under way. There were four causes:

1. **More bytes went under way only while turns took under 25 ms and a quarter of eight cores was spare.** Between loaded machines a plain cold GET takes 24 ms, and a turn has two round trips and a sync. So the floor of 2 MiB was also the ceiling.
2. **That floor bounds waiting, and not CPU.** A step of repair is ten times a call's, so a core that serves in order of arrival gives it most of its time.
3. **The eight tasks that follow a group's members each looked up the same page, twice,** on the tenth of a core that chores get. This one is from reading the code.
4. **`recode` made and proved nine shards** to keep one. That was about a quarter of repair's CPU.

## Options
| Option | Verdict |
|---|---|
| Repair as the lowest class of the fair queues, with no pacer | Not built. Disks have such queues already. A link has none, and neither have the cores of a server that supplies pieces. A turn at the supplier's front door [was tried](queues-behind-the-front-door.md#what-follows-a-zones-return-open), and gained nothing clear. |
| Receivers in every zone | Not built. A row of slots must span the zones. The members decode, so a receiver takes only 53 MB/s when 19 share 1 GB/s. |
| **More under way until turns take 1.3 times as long as at the floor** | Chosen. A turn waits in the clients' queues, and is its own yardstick. The 1.3 was not tuned. |
| A rate of 8 MiB/s for each core after any 100 ms with under 5% or 15% idle | Measured below, and dropped: it halves a refill at 70%. |
| **That rate after 300 ms with under 2% idle** | Chosen. A last copy ignores it. A move then works for a sixth of the time, and not half. |

Making one shard of a blob of 300 KB at 5+4 takes 91 µs, where the stripe took 482 (`go test ./internal/proto/stripe -bench Codec`). It is still decoded back to the writer's sums.

## Measurements
Twelve servers ran two to a core on an AMD EPYC VM, with data in memory, 14,000 coded files of 300 KB, and 70% of each cluster's own capacity: 1,400 to 1,800 calls a second.
Four such clusters ran side by side, three times. One server was emptied, and the figures are from 3 to 9 s later. No call failed. The changes were not timed one by one.

| | MB/s | p99.9 calm, ms | p99.9 meanwhile |
|---|---|---|---|
| Before | 47; 57; 36 | 56; 60; 55 | 114; 78; 140 |
| With no rate | 63; 82; 47 | 52; 79; 50 | 94; 80; 105 |
| The rate under 5% idle | 32; 33; 20 | 41; 46; 68 | 73; 100; 130 |
| The rate under 15% idle | 20; 24; 27 | 78; 48; 63 | 62; 151; 123 |

With a relay that delayed calls between servers by 10 ms, on four shared cores beside 200 calls a second, two refills ran at 24 to 38 MB/s before. Now they start at about 30, and reach 57 within 4 s.
The p99.9 was 92 and 77 ms before, and is 93 and 88.

Twelve servers on three cores, whose idle time other programs took, refilled at 15 MB/s before and 13 after, with a p99.9 of 352 and 363 ms. That is one run each. Such programs make cores count as full, whatever their priority.

**What stands in the way** of 18 TB in a day, or 208 MB/s, on such a machine is CPU. A refill took 1.1 to 1.4 cores more than calm, or 17 to 24 ms for each MB, since five shards are read, decrypted and sent for each.
That rate would need about four of the six cores, and 70% load leaves 2.3.

### A zone's return
The same clusters then had a zone paused for 5 s. These are the 6 s from 1 s after its return. No call failed.

| | Repair, MB/s in all | p99.9 calm, ms | p99.9 meanwhile |
|---|---|---|---|
| Before | 18; 18; 33 | 55; 42; 105 | 217; 260; 362 |
| With no rate | 24; 23; 22 | 31; 43; 53 | 351; 219; 276 |
| The rate under 5% idle | 20; 33; 22 | 76; 143; 94 | 157; 258; 431 |

So at 70% the pace of repair makes no difference to that tail, and our guess that it was the whole cause was wrong. The servers then used 1.0 to 1.9 cores more than when calm, of which 20 MB/s of copies explain little.

## Coding did not keep up
Twelve servers on separate machines, at 60% load with a third of their cores idle, kept a backlog of 9 GB for 20 s. They coded about 130 MB/s, and 750 with no load. Earlier builds fell behind at 70% too.
A batch has up to 9 MiB, and a rest followed it that brought the average down to 2 MiB. With turns of 100 ms that is 11 MB/s of blobs for each server. The allowance could not rise either, since a period in which no turn ended shrank it.
Now turns are judged four at a time, nothing rests, and repair does not count a batch of coding against its own allowance. The rest had been added (6553ab62) because writes queued behind a backlog's batches. Disks have had fair queues since, but links have none, so that tail may return.

## The sweep
The slow pass took 10 ms for each piece: 35 days for 300 million. It also got only one page each time the first pass had been through all groups, which could make that 60.
It now takes five days or 10 ms, whichever is quicker, which is 700 reads of a header a second at that size. `erase-within` rests on notes and on the first pass, and not on the slow one.
The first pass was held to 5,000 pieces a second, which is just what 25,000 saves bring each of sixty servers. It now goes five times as fast once it is halfway to being late.
These rates are what the passes allow themselves. No run has had a disk of that size.

## Groups that were always changing epoch
Among 1,020 servers there are about 10,000 open groups. Each begins an epoch when it widens, which is `code-after`/2 after its first blob, and the controller widens at most 64 every half second.
That run had `code-after=10s` and files of 4 KB, of which few have a blob. So groups got their first blobs over the whole run, and some dozens were always widening.
It happens once in a group's life. This is from the code and that run's settings: its config history was not kept.
Twelve servers with eight such blobs a second did the same in small: up to four of 120 groups were incomplete at a time for 50 s, ever more seldom, and then none.

## Coding that did not start again
Three of 120 seeds of three bursts on six full servers ended with copies that were never coded. In each, one server had used most of its spare room, and more than the half that shards may take if their copies are elsewhere.
That rule held only when a coder asked first, which it does once it has heard of a full holder. Before that, its batches could take all. The holder now applies the rule to every shard, and none of the 120 seeds is stuck.
