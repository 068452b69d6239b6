# The goals for waits and CPU: what is met, and why the rest is not

The runs were on three otherwise idle 32-vCPU AMD EPYC VMs, each with one virtio disk and ext4. Two programs alternated, three times each, and each cell has the runs in order.
Old is 0.4.0 (`f375ef6`), and new is `708da80f` unless stated. **Neither encrypts its disks.** Waits are in ms. "Stolen" is the seconds for which the vCPUs waited for their host.

## The verdicts

| Goal | Verdict | Bottleneck |
|---|---|---|
| No failed attempt under one fault | Met at 3,000 calls a second on 32 vCPUs. **Missed** in one pause of six at about 70% of capacity | 70% of the rate is about 90% of the cores |
| No wait over 250 ms | **Missed** in two runs of nine, of which one was calm, and in most runs at 70% | The same. The two were not traced |
| A p99.9 within 1.5 times calm | **Missed:** 1.53 with a pause, and 2.8 with a cut | At 70%, the work at the boundary and at the server's return. The cut was not traced |
| The calm p99.9 halves | **Missed:** 0.68 | Probably the one disk under twelve servers: it was [18 ms in memory](runs-against-0.4.0.md#the-main-job) |
| At twice the capacity, served calls have a p99 under 1 s | Met at 300 KB, barely. **Missed** at 4 KiB, where it is worse than in 0.4.0 | The writes' queue, whose lane has shrunk to a third |
| A flood at most doubles the others' p99 | **Missed:** 2.6 times, or 8.2 at 4 KiB | Its [first second](../decisions/nine-faults-at-seventy-percent.md#a-floods-first-second) |
| 10,000 slow clients do so too | **Missed:** 22 to 31 times | [The collector](../decisions/slow-clients-and-memory.md#open) is suspected: its marking takes about as long as that p99 |
| The six goals for CPU | **All missed:** 0.72 to 0.87 of 0.4.0, for goals of 0.46 to 0.66 | [Calls between servers](../decisions/what-is-left-of-the-hot-path.md#where-the-rest-goes), with their wake-ups and allocations |
| A conditional PUT has the round trips of a plain one | [Met](../decisions/a-conditional-write-in-two-trips.md) | |
| Large files are as quick as on MinIO | [**Missed:** 1.1 times as long](runs-against-0.4.0.md#large-files) | Not found in these runs |
| No p99.9, memory figure or rate gets worse | **Missed** by the cut's p99.9, and perhaps [at part load](../decisions/what-is-left-of-the-hot-path.md#the-rows) | Not traced |

Not run again: the [other seven faults](../decisions/nine-faults-at-seventy-percent.md), four of the six rows of CPU, the floor, large files and Ceph. The load was Baton's generator with plain S3 calls, and no SDK.

## The main job, on a disk

    BATON_CACHE=64MiB ./baton demo --gateways 2 --servers 12 --keys 1 --size 300KB --tail 1 --puts 0.22 --rate 3000 \
      --set grace=2s --set code-after=5s --fault pause

Both were built with `-tags inject`. The other rows have `--fault cut`, or `--fault none --replace 0 --second-move=false`.
For 0.4.0, `--program OLD/baton --balancer OLD/deploy/haproxy.cfg` replaces `--gateways 2`. HAProxy was 3.2.26. No call failed, and the checker found no broken promise.

| Fault | Program | Median | p99 | p99.9 | Longest | Failed attempts | Servers' µs a call | Largest server, MiB |
|---|---|---|---|---|---|---|---|---|
| Calm | Old | 4.4; 4.4; 3.5 | 23; 36; 22 | 41; 65; 56 | 129; 140; 133 | 0 | 5,488; 5,305; 5,110 | 417; 417; 418 |
| | New | 2.7; 3.0; 2.6 | 20; 48; 20 | 38; 160; 32 | 83; 266; 75 | 0 | 3,580; 4,031; 3,560 | 394; 394; 389 |
| Pause | Old | 3.9; 3.9; 3.5 | 43; 42; 42 | 82; 80; 78 | 11,385; 12,110; 12,047 | 2; 2; 1 | 5,268; 5,339; 5,185 | 438; 444; 441 |
| | New | 2.7; 3.3; 2.7 | 28; 41; 28 | 58; 89; 58 | 100; 185; 84 | 0 | 3,840; 4,460; 3,826 | 434; 431; 429 |
| Cut | Old | 4.3; 4.0; 3.3 | 37; 45; 46 | 71; 79; 110 | 13,175; 808; 801 | 2; 1; 2 | 5,287; 5,444; 5,017 | 457; 437; 445 |
| | New | 2.8; 3.0; 3.8 | 39; 42; 68 | 93; 106; 288 | 161; 198; 445 | 0 | 4,093; 4,139; 4,211 | 428; 430; 440 |

The old program's rounds had 185, 93 and 7 s stolen. The new one's had 34, 62 and 192, which includes the next table's runs.

## A pause at 70% of capacity

**That a pause makes calls cost 1.35 times as much was a wrong guess.** [Those runs](../decisions/nine-faults-at-seventy-percent.md#the-pause-again) had no calm one beside them. These have the same command, and a calm cluster on the other 16 cores.
The checker's verdicts were not kept for this section.

| | Calls a second | Median | p99.9 | Longest | Failed attempts | µs a call | As a multiple of that at capacity |
|---|---|---|---|---|---|---|---|
| Calm | 3,171; 3,389; 3,242 | 6.0; 5.3; 9.9 | 186; 171; 170 | 348; 326; 306 | 0 | 3,265; 3,082; 3,272 | 1.25; 1.27; 1.30 |
| Pause | 3,052; 3,270; 3,285 | 6.3; 5.8; 14.5 | 252; 136; 526 | 412; 239; 853 | 0 | 3,427; 3,225; 3,328 | 1.27; 1.29; 1.34 |

So the storm and the pause add 2 to 5%. The rest is the gap between a closed loop of 5 s and a lasting open one. **A calm cluster already uses 10.4 to 10.6 of its 12 cores, and misses the 250 ms.**

In two pauses of three, the slowest calls were due 1.2 to 2.6 s after the server came back, and not at the boundary.
`perf record -g` of a smaller storm (1,000 buckets, 450 calls a second, three cores of a busy machine) showed 1.8 cores in use during the pause, and 2.7 and 2.5 in the two seconds after it.
No one task makes that burst. Commits of pieces add about 0.15 of a core, and coding, the sweep and range deletes under 0.1 each.

**Tried: coding rests while no core is idle** ([the patch](../patches/coding-that-rests.patch)). It alternated with `1ea898c5` at `--rate 3400`, while the loads of the next sections used the other 16 cores. That build also had the trimmed queue below.

| | p99.9 | Longest | Failed calls | The worst second's median after the return | Stolen |
|---|---|---|---|---|---|
| As it is | 6,251; 122; 190 | 9,708; 211; 393 | 390; 0; 0 | 16; 14; 18 | 30; 7; 16, with the sustained load |
| Coding rests | 163; 137; 140 | 320; 244; 220 | 0 | 13; 10; 11 | 2; 1; 1 |

It softens the return, but the p99.9 is within the range of the two sound runs. It may let coding fall behind, which was not measured. It was not kept.

The run that fell over had a median of 262 ms **seven seconds before its pause**, and a cluster beside it reached only half of its usual peak. So there the machine was slow.
2,019 attempts got `SlowDown`, 162 `ServiceUnavailable` and 63 a 500. The median was back at 7 ms while the server was still paused. The cure is spare cores, or cheaper calls.

## Overload and floods

    taskset -c 2-4 ./baton-lab compare overload --baton PROGRAM --repeats 1 --dir /dev/shm --duration 6s --size 300KB \
      --scenarios flood,twice 'b=BATON_UP=--servers=3 taskset -c 0,1 ./baton-lab start'

The load of 4 KiB had five cores. The old program's first round had 60 s stolen, and its run at 300 KB began too late to count. The other rounds had under 1 s.

| Files | Program | Peak, a second | Served at twice that, % | p99 when served | The others' p99 before a flood | In it, as a multiple | The same in the median second |
|---|---|---|---|---|---|---|---|
| 300 KB | Old | 1,799; 1,939 | 103; 96 | 1,339; 1,375 | 20; 7.4 | 1.4; 3.9 | 1.4; 3.2 |
| | New | 2,047; 2,156; 2,124 | 101; 114; 104 | 996; 884; 946 | 9.0; 7.1; 8.0 | 2.6; 4.0; 2.5 | 1.9; 1.8; 2.0 |
| 4 KiB | Old | 4,840; 8,138; 9,369 | 78; 68; 64 | 5,257; 2,545; 2,084 | 16; 3.4; 5.7 | 21; 19; 11 | 1.1; 1.5; 1.0 |
| | New | 8,255; 8,511; 8,274 | 76; 81; 72 | 5,295; 3,826; 5,324 | 4.6; 3.4; 5.6 | 17; 8.2; 2.5 | 2.5; 1.5; 2.4 |

No flood had another bucket's call refused.

**Tried again: [trimming the queue](../patches/trim-the-queue.patch)** at an overload's onset. Its refusals are now not charged to the budget, which mends the test of a slow server. The patch adjusts the test of reservations, and its own bound is now 1.2 s.

| 4 KiB, at twice the peak | Served, % | p99 when served | p99 of `SlowDown` |
|---|---|---|---|
| `1ea898c5` | 71; 80; 69 | 4,852; 3,971; 6,083 | 618; 234; 259 |
| Trimmed | 68; 68; 72 | 3,291; 2,151; 1,710 | 563; 793; 696 |

It halves the p99, and still misses the goal. It was not kept: refusals come later, its runs at 300 KB reached their time limit, and no fault test has run on it. It is the first thing to take up.

## 10,000 slow clients

    taskset -c 0-9 ./baton up --dir /dev/shm/c --servers 3 --set grace=2s &
    taskset -c 10-15 ./baton-lab slow /dev/shm/c/cluster.json --duration 10s --ramp 15s

| The quick calls' p99, at `1ea898c5` | Calm | Among the slow |
|---|---|---|
| GET of 4 KB | 3.9; 3.5; 3.6 | 89; 94; 98 |
| GET of 300 KB | 4.1; 3.8; 3.9 | 92; 92; 99 |
| PUT of 4 KB | 4.4; 4.0; 4.1 | 120; 124; 118 |
| PUT of 300 KB | 5.0; 4.7; 4.5 | 116; 124; 121 |

Their medians rose by less than half, and none failed. A time limit ended these runs before the slow transfers were counted.

With four cores for the servers, some slow uploads got 503 as held up, in all three runs of `708da80f`. 0.4.0 answered some with `SlowDown` in two of three. The counts were not kept.
Half of that load on two cores of a busy machine failed 165 transfers of 14,657, and the quick median was 54 to 97 ms. Those cores were 85% busy, over half of it in system calls. These clients never retry, and all hurry at the end.

## CPU and sustained load

`cmd/baton-lab/cpu-cost ROW PROGRAM --seconds 12` had four cores for the servers and two for the load, beside the floods. No call failed.

| Row | Program | µs a call | p99.9 | Largest server, MiB |
|---|---|---|---|---|
| `cold` | Old | 4,279; 2,516; 2,465 | 251; 158; 137 | 274; 283; 280 |
| | New | 2,141; 1,750; 1,809 | 328; 96; 109 | 192; 200; 193 |
| `old` | Old | 4,006; 4,029; 3,896 | 245; 277; 248 | 461; 447; 444 |
| | New | 3,032; 2,803; 3,132 | 181; 153; 199 | 371; 346; 362 |

[The sustained load](../runs/figures-up-to-0.6.0.md#sustained-load) on `1ea898c5` gave 8,309, 9,821 and 8,876 calls a second, at 1,699, 1,683 and 1,781 µs, with a p99.9 of 349, 76 and 85.
`deee2d4` once had 9,750 at 1,735 µs, and 0.2.0 had 7,540 at 2,291, on another VM. So **this load shows no gain** from the work on the hot path. Its servers use about half of the cores.
