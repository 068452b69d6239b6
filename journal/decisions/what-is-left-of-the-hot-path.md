# Memory and CPU against 0.4.0, and what is left

## Why memory had risen

In the main job, the largest server held [1.4 times as much](../runs/runs-against-0.4.0.md#the-main-job) as under 0.4.0. Files of uneven sizes leave idle blocks of every size in the pool, up to its limit of 128 MiB.
The collector counts those as live, and allows half as much garbage again. By arithmetic that is up to 192 MiB, and the rise was about 170.

The pool now keeps 32 MiB. `HeapFloor` went from 320 MiB to 128, since it was sized for a heap through which all file bytes passed. That [once cost](every-payload-has-an-owner.md#tried-and-dropped) 4 KiB files 3% of CPU.
The two were not timed apart. Eight sizes of block to each doubling, in place of sixteen, were dropped: a file of 300 KB then wastes a tenth.

## The rows

`51e39311` (new) and `f375ef6` (old) ran side by side on an idle 32-vCPU AMD EPYC VM, and swapped cores in each of three rounds. Four clusters shared the disk. No call failed.

    cmd/baton-lab/cpu-cost ROW PROGRAM --bench NEW --cores 0-3 --load-cores 4-7 --seconds 12

`old` and `uneven` ran for 25 s, and `uneven` with `TMPDIR=/dev/shm`. That row stands in for the main job, which was not run again. Nor were coding, sixty servers, large files or the floor.

| Row | Program | µs a call | p99.9, ms | Largest server, MiB | New over old, and the goal |
|---|---|---|---|---|---|
| `mix` | Old | 2,428; 1,797; 1,878 | 293; 131; 128 | 321; 323; 322 | |
| | New | 2,148; 1,457; 1,490 | 254; 104; 97 | 213; 235; 222 | 0.81; 0.63 |
| `part` | Old | 3,025; 2,726; 2,871 | 173; 161; 178 | 301; 303; 314 | |
| | New | 2,584; 2,382; 2,403 | 175; 202; 187 | 202; 193; 182 | 0.85; 0.66 |
| `small` | Old | 821; 573; 511 | 79; 53; 48 | 280; 283; 287 | |
| | New | 617; 468; 497 | 53; 47; 46 | 185; 188; 188 | 0.82; 0.66 |
| `cold` | Old | 3,225; 2,504; 2,562 | 190; 155; 152 | 270; 276; 277 | |
| | New | 2,204; 1,602; 1,814 | 151; 90; 116 | 224; 222; 210 | 0.68; 0.54 |
| `old` | Old | 4,802; 4,595; 4,486 | 536; 542; 436 | 439; 450; 452 | |
| | New | 3,454; 3,464; 3,374 | 542; 433; 405 | 370; 415; 413 | 0.75; 0.6 |
| `uneven` | Old | 2,769; 2,902; 2,741 | 193; 206; 193 | 417; 422; 403 | |
| | New | 2,419; 2,452; 2,347 | 207; 187; 176 | 387; 372; 370 | 0.86 |

**Memory is below that of 0.4.0 in every run, and every goal for CPU is missed.** The mix had been at 0.75, and lost about what [the seal](sealed-frames.md) had gained.
The p99.9 at part load was longer in all three rounds. The `cold` clusters were writing their files to the same disk then, so it needs a run of its own.

## Where the rest goes

These are µs for each call, from one `perf record -g` of each row by `--meanwhile`, with three cores for the servers, on a VM that other work shared.

| | `mix` | `part` | `small` | `cold` | `old` |
|---|---|---|---|---|---|
| MD5, AES, CRC and the code | 306 | 360 | 7 | 235 | 464 |
| Sockets, in the kernel | 221 | 354 | 70 | 311 | 489 |
| Files and syncs, in the kernel | 158 | 269 | 42 | 195 | 563 |
| Scheduling and wake-ups | 106 | 322 | 60 | 211 | 355 |
| The monitor thread | 11 | 32 | 4 | 18 | 50 |
| Allocating and collecting | 90 | 197 | 50 | 118 | 265 |
| TLS's records and copies | 62 | 106 | 13 | 96 | 162 |
| `rpc`, its codec and `peers` | 121 | 208 | 56 | 223 | 359 |
| Pebble and the stores | 109 | 189 | 32 | 103 | 454 |
| `net/http` and `s3` | 104 | 184 | 74 | 124 | 186 |
| The protocol, background work and the control plane | 79 | 131 | 35 | 87 | 323 |
| **In all** | **1,367** | **2,353** | **443** | **1,721** | **3,671** |

Each goal asks for about a fifth less. Allocation, TLS's copies, `rpc` and the stores come to 28 to 34%, so two thirds of them would have to go. The next step is fewer calls for each GET, more than cheaper ones.

## Cores for each server

115,000 calls a second on 60 servers are 1,917 for each. At the old fleet's 3,454 µs that is 6.6 cores, and 9.9 while one zone of three is lost.
Sixteen cores are then 62% busy, which leaves room for repair. The manual's eight came from a new cluster whose files fitted in memory.
