# Compaction: space against rewriting

**Problem.** Under steady overwrites, disk use must stay within 1.5 times the live bytes while write amplification stays under 2.
One number, the ratio of stored to live bytes at which compaction starts, trades one for the other, and the gap is narrow.

Measured on a 32-vCPU AMD EPYC VM (one virtio disk, ext4) at a load average of 50 to 200 from other work, with the commands in
[the past runs](../runs/runs-of-single-parts.md#the-record-store-space) but for the sizes and rates given here. Amplification leaves out the first fill.

| start at | workload | peak use | amplification |
|---|---|---|---|
| 1.35 | 300 KB, 1.0 GB live, 215 MB/s | 2.87 | 1.4 |
| 1.25 | 300 KB, 1.5 GB live, 42 MB/s | 1.46 | 2.16 |
| 1.25 | 4 KB, 1.0 GB live, stopped after 4.4 overwrites | 1.39 | 2.23 |
| 1.32 | 300 KB, 1.8 GB live, 36 MB/s | 1.48 | 1.93 |
| 1.32 | 4 KB, 1.0 GB live | 1.46 | 1.97 |

The first row replaces the whole store every 5 s. Blobs wait one to two grace periods before they are dropped, which at that rate is
about as much again as the live data, and the store must count them as live. The wrong conclusion was drawn from it at first: lowering the start
to 1.25 bought space that was not needed, with rewriting that was over the goal. The small in-memory test did not warn of that, since it reports 1.7
for the same setting: its files die in a simpler pattern, and it counts the first fill.

## Which segment
A throwaway model (50,000 files, 400 to a segment, Zipf 0.9 over buckets and over keys, ten overwrites) gave this amplification.
Each score is (1 − u) / (1 + u), for a live share u, times a weight.

| weight | start at 1.25 | 1.30 | 1.35 |
|---|---|---|---|
| none | 2.86 | 2.55 | 2.32 |
| the segment's age | 2.39 | 2.17 | 2.01 |
| the mean age of its data | 3.49 | 3.03 | 2.69 |
| **the square root of the segment's age** | 2.33 | 2.11 | 1.95 |
| the same, with three generations of moved lanes | 2.21 | 2.02 | 1.88 |

The age of the data looked like the better signal and was the worst: it keeps rewriting cold segments. More generations gain 4%, which
does not pay for two more lanes.

## What else the runs showed
- **The change log would have taken the margin.** An hour of changes at these rates is, by estimate, 15% of the live bytes. It now keeps no
  more changes than files, since past that a scan is cheaper to read anyway.
- **Pebble's compactions took 28% of the CPU** in `BenchmarkOverwrite4KB`. Each freed batch of segments forces a flush, and a small index is rewritten whole
  for every second one. Raising `L0CompactionThreshold` from 4 to 12 took an overwrite from 205 to 177 µs of CPU. Turning off compression as well gave 172, and was left out.
  Index reads are now 40% of that cost, as compaction looks up every piece of a victim.
- **The scrubber would never have run.** It waited up to a day after each start, and servers are redeployed several times a day. It now keeps its place in the index.
  On three real servers, 20 bits were flipped in one's segments while it was stopped. Within 83 s of the restart it had discarded 18 pieces and fetched them again,
  and all 2,001 read back. The other two bits did not hit live file bytes.

Compaction is not paced by foreground waits. The lanes take turns at the index, so a commit waits for at most 32 moves. Its effect on the
tail has not been measured, because the machine's own noise was larger.

## A disk that refused writes because it was making room
With 25 times its usual seeds, `TestAFullDiskRefusesBytesAndRecovers` failed in 3 of 100. Compaction had stopped just above its low mark. When writes resumed, it woke
late, and its own copies then pushed the free space under the reserve. It is now woken by the write that finds the disk low, and its copies are charged to the
reserve, which exists for them. 2,400 seeds pass.
