# The main job among millions of records

Every earlier run of the main job had under ten records on each route. These have 50,000, made by [`baton-lab large`](../../docs/reference/large.md), at `5d5cfa71`. No fix was chosen yet.

**A call, a boot and a short outage cost about the same among 100 million records as among one million. Moving routes is what breaks:** a server gains about 10,000 records a second, a tenth of the goal,
and a server that fails meanwhile does not get its routes back for minutes. No call failed, and every answer was right.

## How the fleet is made

| Way to give the files bytes | Why not, or why |
|---|---|
| Upload them | 100 million files at 2,000 calls a second take 14 hours, and 60 TB |
| Rows of pieces that point into holes | The scrubber and the sweep would find them damaged, and repair would start |
| Empty files, as `scale fill` made | Their records are smaller, and reading one touches no piece |
| A build that makes up a piece when it is read | It is not the product, and would need every holder's cursors made up too. Measuring repair and the sweep at real size will need something like it. |
| **Records that share the blobs of a few thousand uploads** | Every file reads and audits as whole. They must never be replaced or deleted, so they cannot measure expiry. |

The records are written as Pebble tables, in three levels. One takes 139 bytes, and a piece's rows 68.

## Six separate machines, with 100 million records each

**The question.** What do a call, a restart and a move cost when the indexes do not fit in memory? One machine cannot say: its page cache holds them all.

Six servers on AMD EPYC VMs of 4 vCPUs, one such for the control members, and two of 6 vCPUs for a gateway and load each. Round trips took 3 ms, through tunnels on the VMs' own cores,
so speeds are low and vary. The host stole 0.1 to 0.7 vCPUs from a server. A file in memory took 7 of each server's 16 GiB, which left about 7 for the page cache.
The disks had room for only 15 million rows of pieces, where a real server has 300 million. There is one run of each size, by the steps in [the reference](../../docs/reference/large.md#on-many-machines):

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

The large move was broken off after five minutes, the last two with no load. The busiest server had 25 million records to gain, which at its rate under load is 35 minutes.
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
