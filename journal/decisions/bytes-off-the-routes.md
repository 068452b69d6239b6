# Taking files' bytes off the routes

## The problem
At `7d35a80` a file's bytes lived on its route's three owners, in logs that were compacted. Three things followed from that:

- A handover copied every byte. 5,000 routes of one 600 KB file each wrote 9 GB, and took 7 to 11 s to complete.
- Compaction wrote live bytes again, and disk use under overwrites had not gone flat after 50 s.
- A write could not avoid a dead, slow or full owner. It simply got two copies.

Tags, restaging, holds and bytes in pre-copy all existed to carry blobs along with their records.

## The design
[Bytes](../../docs/internals/bytes.md) has the rules. A blob's id names its group, so nothing needs a table from blobs to servers. The other decisions have entries of their own:
[the piece store](pieces-in-place.md), [comparing](comparing-pieces.md), [placing and healing](placing-and-healing-groups.md), [redeploys](redeploy-and-groups.md),
[erasing](erasing.md) and [leaving format 1](leaving-format-1.md). This one is about the writer and the reader.

**An era is a config version.** The rules ask for a counter, and for each window whether an era was closed before it was fixed. A separate counter would need a list of
closings, trimmed as floors rise. With versions as eras, a window copies one number, the first open era, and both tests are one comparison. A reader also learns from
an id which config is new enough to have its group. Time as the era was weighed, since it would sort ids for comparisons. One clock in the future would then make blobs
that no sweep ever tests.

**A blob is 1 MiB,** because uploads and downloads already budget memory in that unit. The price is a record of about 130 KB for a 5 GiB file, which every query of it carries.
4 MiB would quarter that, and quadruple what a slow client holds. This was not measured.

**A file of parts is read through its parts' records, all at the start.** Reading each part's record when the download reaches it is simpler. But replacing the file deletes those records
at once, so it would cut a download that the old code let finish.

**The split into `object`, `coord` and `blob` came with the switch,** and not before it. Splitting the old upload would have meant designing an interface for restaging under windows, only to delete it.
What is left between the two is one interface of two methods, which exists so that the last blob can travel while the query does.

## Choosing a group
| Rule | Blobs of 1,000 that went to a bad holder, in `go test ./internal/server/blob -run BadHolder` |
|---|---|
| The better of two random groups, and look further only past a failed holder | 258 for a slow one, 54 for a dead one |
| Also look at up to eight more while the best is twice as slow as usual | at most 20 for either |

The wrong guess was that two choices suffice. They do for load, but a slow server that is in half of the groups is in both choices a quarter of the time.
"Usual" is the time until a second acknowledgement, which one slow holder does not move. An average over all answers would have followed the slow one.

A slow blob is not hedged to a second group. One fault never needs it, and under overload it would double the bytes that the disks are behind on.

## Results
Six servers on one 32-vCPU AMD EPYC VM with one virtio disk, which ran nothing else, in turns. [The past runs](../runs/runs-on-one-machine.md) have the commands.

| | `7d35a80` | `c2c8172` |
|---|---|---|
| 300 KB, 22% overwrites, 50 s: operations a second | 3,886; 3,629; 3,701 | 8,778; 8,284; 7,695 |
| CPU µs for each | 2,964; 2,376; 2,322 | 2,098; 2,135; 2,191 |
| Bytes written for each byte saved | 3.78; 3.64; 3.66 | 3.05; 3.05; 3.05 |
| MiB on disk at 35 s, and at 47 s | 19,006 to 20,169; 17,135 to 20,858; 18,882 to 19,459 | 11,244 to 12,301; 12,320 to 12,377; 11,132 to 11,750 |

The old figure of 3.7 bytes flatters it: its compaction was behind, as its disk use shows. The gain is in the disk, and CPU fell by only a tenth.

With groups alone, before anything was released (`a88d27e`), runs of 8 s did 4,856, 4,459 and 4,617 against the old code's 3,820, 6,075 and 4,555, on a noisy host. So a short run that
only appends showed no gain. It probably comes from overwriting in place, but no run separated the two.

The 4 KiB mix, which touches no blob, lost 3.6% between `7d35a80` and `377936a` (medians of five: 49,390 and 47,609). Announcing versions accounts for up to 2.6% of a PUT's CPU.
Profiles of CPU and of allocations showed no single new cost.

## What went wrong on the way
- A reader that renewed an upload wrapped each part's body, and so hid the interface by which a slow client gives its memory back. Optional interfaces are lost silently.
- Listings carried every blob's id, so about 520 files of 5 GiB made a page too large to send. A reading of the code found it, and no test had.
- The simulator's check of the bytes, once rewritten, accepted a part whose record had one copy, and its download test no longer moved any bytes. A second reading of every changed test found both.
- A writer moved a blob away from holders that had not answered for a second. When every disk was that slow, the holders in use looked hung and all others fit, so the blob went from
  group to group and never became durable. The independent check met it as a migration that stood still on an overloaded machine. A blob now stays with holders that are only slow.
- Pause tests on real processes broke their cap on failed conditional writes while compilers shared the disk: a PUT's median wait was over 300 ms. The same 18 cases passed on the idle machine.
  The busy disk is the likely cause, but `7d35a80` was not run beside the same load.
