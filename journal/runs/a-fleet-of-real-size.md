# The main job among millions of records

Every earlier run of the main job had under ten records on each route. These have 50,000, made by [`baton-lab large`](../../cmd/baton-lab/large/README.md), at `5d5cfa71`. [The fixes](../decisions/moving-millions-of-records.md) came later.

**A call, a boot, a short outage and a redeploy cost about the same among tens of millions of records as among one million. Moving routes is what breaks.**
Under load a server gains 6,000 to 18,000 records a second, where the goal is 100,000, and no large move under load had settled when it was broken off. In one run 515 calls failed. Every answer was right.

## How the fleet is made

| Way to give the files bytes | Why not, or why |
|---|---|
| Upload them | 100 million files at 2,000 calls a second take 14 hours, and 60 TB |
| Rows of pieces that point into holes | The scrubber and the sweep would find them damaged, and repair would start |
| Empty files, as `scale fill` made | Their records are smaller, and reading one touches no piece |
| A build that makes up a piece when it is read | It is not the product, and would need every holder's cursors made up too. Measuring repair and the sweep at real size will need something like it. |
| **Records that share the blobs of a few thousand uploads** | Every file reads and audits as whole. They must never be replaced or deleted, so they cannot measure expiry. |

The records are written as Pebble tables, in three levels. One takes 139 bytes, and a piece's rows 68.

## One machine, with 30 million records on each server

Six servers, the control members, a gateway and the load shared a quiet AMD EPYC VM of 32 vCPUs and 128 GiB, and one disk. All indexes fitted in memory.

    baton-lab large run ./baton --files 1667  --pieces 0.1 --rate 2020 --sized-for 3000 --span 12s --steps idle,head,create,renew,copy,flat-out,calm,kill,redeploy,main
    baton-lab large run ./baton --files 50000 --pieces 1   --rate 2020 --sized-for 3000 --span 12s --steps flat-out,calm,kill,redeploy,main --limit 120s    # A
    baton-lab large run ./baton --files 50000 --pieces 0.1             --sized-for 3000 --span 12s --steps idle,head,create,renew,copy,flat-out,calm,kill,redeploy,main --limit 170s    # B

Each ran once, and B first, on another such VM. In B the load came just after a move, whose former owners were still deleting. **The rate of 2,020 calls a second is 70% of B's flat-out rate, and only 46% of the others'.**
The disk took 400 to 750 MB/s under load, with up to 30% of the vCPUs waiting for it, so the tails are the disk's, and vary. Waits are the median, p99 and p99.9, in ms.

| On each server | 1 million records | 30 million, A | 30 million, B |
|---|---|---|---|
| Filling all six; the index of records | 1 s; 141 MB | 64 s; 4.2 GB | 42 s; 4.2 GB |
| From a start of everything, until serving; complete | 1.2 s; 2.0 s | 1.2 s; 2.0 s | 1.1 s; 1.8 s |
| Idle cores; through two renewals in 20 s | 0.028; 0.15 | | 0.061; 0.18 |
| CPU for a HEAD of any file; for a PUT of a new one of 8 bytes | 402; 1,409 µs | | 447; 1,531 µs |
| 150 routes move with no load: settled; complete | 0.4 s; 0.9 s | | **109 s; 139 s** |
| Records that a server gained; in a second | 137,000; 34,000 | | 3.7 million; 32,000 |
| Flat out: calls a second; CPU for each | 4,290; 3,210 µs | 4,480; 3,060 µs | **2,890; 5,520 µs** |
| Calm: CPU for each call; waits | 4,400 µs; 6, 103, 215 | 4,290 µs; 5, 244, 465 | 7,240 µs; 10, 638, 819 |
| A server is dead for 12 s. From its restart, until serving; complete | 0.7 s; 3.0 s | 0.6 s; 3.6 s | 0.6 s; 3.4 s |
| The waits meanwhile | 4, 22, 43 | 4, 27, 47 | 5, 44, 146 |
| A redeploy, in which no server gained 1,000 records in any second; waits | 21 s; 5, 46, 78 | 22 s; 5, 39, 70 | 33 s; 8, 606, 872 |
| **The main job:** 150 routes move, and a server is dead from 3.5 s to 15.5 s | Complete after 20 s | **504 of 1,201 routes unsettled after 120 s** | **120 unsettled after 170 s** |
| Records gained a second | 11,000 | 18,000 | 10,000 |
| CPU for each call; waits | 5,930 µs; 6, 44, 76 | 8,000 µs; 7, 152, 578 | Not kept |
| Failed calls | 0 | 0 | **515,** with `SlowDown`; 472 were PUTs |

What the profiles of one server add to [the causes below](#the-causes-that-were-measured):

- **With no load and cores to spare, the copy still stops at 32,000 records a second,** on 3.7 cores, or 114 µs each. `GetSorted` is 32% of that, reading the change log for peers 15%, and compaction 11%.
  Peers read that log because every copied record is a change in it.
- **In B's main job the tasks that copy were resting in `pace.Loop.Step` for 44% of the time,** and awaited a sync for 36%, and their source for 9%. In A's they awaited a sync for 24%.
- **After a move, former owners delete row by row.** `runRangeDeletes` took 0.4 cores and compaction 0.5 more, and were still at work 50 s after B's first move was complete. That is a third of what the server used then.
  It is the likely reason why B served a third fewer calls flat out than A.
- **Why B's calls failed is not known.** The servers logged that they shed requests, and the logs were not kept. B's main job moved routes while the first move's rows were still being deleted.

## Six separate machines, with 100 million records each

**The question.** What do a call, a restart and a move cost when the indexes do not fit in memory? One machine cannot say: its page cache holds them all.

Six servers on AMD EPYC VMs of 4 vCPUs, one such for the control members, and two of 6 vCPUs for a gateway and load each. Round trips took 3 ms, through tunnels on the VMs' own cores,
so speeds are low and vary. The host stole 0.1 to 0.7 vCPUs from a server. A file in memory took 7 of each server's 16 GiB, which left about 7 for the page cache.
The disks had room for only 15 million rows of pieces, where a real server has 300 million. There is one run of each size, by the steps in [the reference](../../cmd/baton-lab/large/README.md#on-many-machines):

    baton-lab fleet init plan --buckets 4000 --cache 32MiB --code-after 5s ...
    baton-lab large prepare plan/cluster.json recipe --buckets 4000 --originals 6000 --files 50000      # or 500
    baton-lab large fill recipe NAME DIR plan/secret --pieces 0.15
    baton-lab fleet load plan HOST --filled recipe --sized-for 1000 --workers 64 ...
    baton move --routes 500 --replace 3 --in 10s

Both sizes were offered 1,410 calls a second, which is 70% of what the large one served flat out. Waits are the median, p99 and p99.9, in ms.

| On each server | 1 million records | 100 million |
|---|---|---|
| Filling; the index of records | 1 s; 137 MiB | 78 to 178 s; 13 GiB |
| From a start of everything, until settled; complete | 1.6 s; 2.3 s | 2.2 s; 2.9 s |
| Idle cores, in the 20 s after that | 0.037 | 0.032 |
| Flat out: calls a second; CPU for each | 2,360; 3,960 µs | 2,060; 4,380 µs |
| Calm, in two spans: CPU for each call | 4,870 and 5,000 µs | 5,140 and 5,140 µs |
| Their waits | 23, 441, 741 and 16, 80, 206 | 29, 160, 249 and 19, 83, 133 |
| A server is dead for 15 s. From its restart, until serving; complete | 0.8 s; 3.3 s | 1.1 and 0.8 s; 2.9 and 3.0 s |
| The waits meanwhile | 19, 96, 187 | 28, 151, 234 and 19, 90, 146 |
| An eighth of the routes move: records for the mean server to gain | 125,000 | 12.5 million |
| Records gained a second, by the five that gain any | 3,700 to 6,800, ahead of the boundary | **6,100 to 11,900** |
| The same once the load has stopped | | 16,000 to 28,000 |
| Routes settled, of 500 | 187 after 4 s; all after 17 s | **13 after 78 s** |
| CPU for each call; waits, in the 30 s around the boundary | 5,200 µs; 17, 73, 123 | 6,900 µs; 40, 173, 259 |
| A server is killed in the move, and returns after 15 s | At 3.5 s. All is complete 35 s after its return. | At 94 s. **189 s after its return, 1,816 of its 2,504 routes are still lent, and no moved route is complete.** |
| The waits of the 30 s from that kill | In the row above | 61, 331, 479 |

No call failed. The large move was broken off after five minutes, the last two with no load. The busiest server had 25 million records to gain, which at its rate under load is 35 minutes.
For 30 s of it one load machine lost over half of its vCPUs to its host. Its p99.9 was then 9.6 s, and its longest wait 14 s. The other machine's longest wait in the whole run was 0.6 s.

### The causes that were measured

1. **The move was first refused, for room, and the dead server got no stand-ins.** Each disk had 8.6 GiB free beside 14 used, and the mean server had 1.6 GiB to gain. The controller counts 256 bytes for a record (`recordOverhead`),
   and 1.1 times that (`headroom`), which is twice the 139 that one takes. So it took every disk for overfull, and refused even 30 routes. The move was made with control members built with a `headroom` of 0.55.
2. **Under load, the copy mostly waits.** One task follows each source, with one batch of 128 keys under way. In 210 samples of those tasks, 40% were resting in `pace.Loop.Step`, though the routes were being pulled and the machine had 0.9 cores idle.
   Another 38% awaited the source, and 6% a sync. With no load, 62% awaited the source, and 19% a sync.
3. **A copied record costs about 70 µs of CPU,** counting both ends, so 100,000 a second would take seven cores. In a profile with no load, 31% is `GetSorted`: each key is sought in every level again,
   by the receiver to see whether it lacks it, by the source to collect it, and before it is applied. Reading the change log for peers is 12%, reading routes by name 8%, applying 9% and compaction 6%.
4. **All else waits behind the copy.** Half a minute into the move, status showed servers as catching up, and all 4,008 routes as short of copies. A stand-in that the move gave nothing to copy gained 2 million records.
   The likely cause is that pulls come before repair in each source's one task, and that a returning server's pulls take turns with those of whole routes. That was not proved.
5. **The scrubber of records takes 0.06 to 0.07 cores,** from up to a minute after a start. It decodes 16,000 rows a second to find inline bodies, and these records have none. A pass is 1.7 hours of each day.
   With the lookups of records, which took 0.06 cores against 0.02, it is all that the profile of a calm large server adds.

## Not measured

- A redeploy or a renewal among 100 million records, and sixty servers.
- An absence of over an hour, which outlasts the change log.
- A move that is ordered long enough ahead for its copy to end. These had 10 s, so they show the pull. The goal of settling within 2 s needs `--lead` of some minutes.
- Repair, the sweep and expiry, which [need other files](#how-the-fleet-is-made), and an index of pieces at its real size.
