# An overload that fed itself

All on 32-vCPU AMD EPYC VMs with one virtio disk and ext4: nine servers and the load generator on one machine.

## The problem
The storm at 70% of capacity had never passed with 300 KB files ([baseline](../runs/baseline.md)), and admission had not cured it.

    baton demo --share 0.7 --size 300KB --keys 1 --second-move=false --avoid-victim --set grace=2s --set renew-every=10s --new-keys 0

In three runs of three at 2f894a2, waits passed 60 s, and the routes were not complete after 110 s. With no move and no fault, two runs of three went the same way,
more mildly: 3,800 and 4,300 operations a second, under loads of 5,900 and 5,100. So the handover was not the cause. The servers used 4.7 to 5.8 ms of CPU for an operation,
where the throughput runs use 1.7.

## Two causes
**The load was more than the disk could sustain.** Capacity is measured for 5 s, before anything is compacted. Compaction then about doubles what is written.
So 70% of that capacity is an overload, of the kind that starts late.

**The overload then made more work.** It did not show on 8 cores, nor at 5,000 or 7,000 a second on a quicker disk, and three profiles there showed nothing. At `--rate 10000`
it did: AES took 16 times as long as MD5, against about twice when calm. Each byte is hashed once, so bytes were being sent many times. An owner whose disk queue is
full refuses a chunk, and a phase that is held up asked its failed servers again every 50 ms. That suits a query. For a chunk it meant 81 copies in 4 s.

The first guess was that timeouts caused second writes. Owners already guard against those; only repair did not, and now does.

## Options
    baton up --servers 9 --dir D --set grace=2s --set renew-every=10s
    baton bench --cluster D/cluster.json --buckets 5000 --keys 1 --size 300KB --new-keys 0 --overload --rate 12000 --duration 40s

Each pair of rows took turns. Calls get one attempt, so a 503 or a 500 counts as failed. No promise broke.

| Build | Operations a second | µs of CPU for each | p99, s | Failed |
|---|---|---|---|---|
| Before (e4a87a9) | 3,403; 3,948; 4,147 | 6,322; 6,156; 5,654 | 17; 16; 15 | 649; 1,164; 707 |
| A refused chunk rests for 0.2 s, doubling to 1.6 s (cc5a6ac) | 4,219; 4,263; 4,588 | 3,865; 3,699; 3,479 | 12; 15; 12 | 1,130; 1,889; 891 |
| The same, on another VM (dbe86e0) | 4,052; 4,083; 4,656 | 4,732; 3,872; 3,731 | 15; 18; 16 | 1,003; 1,944; 1,951 |
| **And a disk queue of 64 MiB, not 256** (d13b512) | 5,014; 4,758; 5,466 | 3,519; 3,892; 3,202 | 10; 12; 7 | 584; 565; 709 |

Resting saved the CPU, but by itself failed more calls. Two answers acknowledge a write, so the load follows the two quicker owners, and third copies fill whatever queue there is.
At 256 MiB that queue held about 2 s of work, which is also when a request stops counting at the gate and lets another in. The shorter queue cost nothing in
closed loops of 300 KB (2,239 PUTs a second against 2,279) or 8 MB (70 against 65).

- *Let a request count for up to 10 s.* In single runs at `--rate 16000` it failed 30 calls, against 1,645 before and 151 with the short queue. Rejected, on reasoning:
  a few hundred slow browser uploads could then shut out everybody else.
- *A second gate, on the bytes being staged.* Not built. It needs its own rule for routes whose owners are down, which is the first gate again.

## What is left
This is better and not good. Waits still reach 20 s, and the writes that fail get `ServiceUnavailable` after 10 s, where `SlowDown` at once would be right. The 500s that were looked at
came from the 2 s of `grace`. The next thing to try is to let a request keep its place at the gate until its third copy is answered.

At e7c1b23, `compare overload --size 300KB` on an 8-vCPU VM kept 72% of the peak (70 to 132), where an earlier build on another machine had kept 101%. The peak itself ranged from 1,258 to 2,820,
and the two did not take turns, so it is not known whether a change or the machine made the difference.
