# The baseline

The tag `baseline` is `0f3f758a353f2fa2ffec8a2348dedb1128a3ddc5`, the first commit at which `TestStorm` held: 9 server processes with
2 s of skew, 5,000 routes replacing all three owners at one instant, one server killed at that instant, a second move ordered before
the first was complete, and uploads trickling for 10 s. At the test's 1,000 requests a second no promise broke and no call failed.

Here it is measured against the later commit `d755b50bf0d8`.

## Method

One 32-vCPU AMD EPYC VM with 125 GiB, one virtio disk, ext4, Go 1.26.8, running nothing else. The servers, the control plane and the
load generator share its cores and its disk. The commits took turns, three times, with no warm-up. Each turn ran both commands,
with a limit of 150 s on each. Every run is shown.

    go build -o baton ./cmd/baton
    ./baton demo --servers 9 --skew 2s --share 0.7 --replace 3 --size 4KiB --keys 4 --fault kill --outage 12s --second-move=true
    ./baton demo --servers 9 --skew 2s --share 0.7 --replace 3 --size 300KB --keys 1 --fault none --second-move=false

Each run sends 70% of the capacity that it has just measured, so the later commit carries more load.

## 4 KiB, with a kill and a second move

Every promise held and no call failed in all six runs. Rates are a second. Waits are in ms, for GETs and PUTs from -5 s to +25 s.

| commit | run | capacity | for each server core | sent | calls | p50 | p99 | p99.9 | max | over 1 s | settled | complete |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `0f3f758` | 1 | 27,173 | 1,243 | 19,021 | 545,558 | 4.6 | 274 | 835 | 1,454 | 206 | 2.2 s | 14.6 s |
| `0f3f758` | 2 | 31,252 | 1,354 | 21,876 | 629,004 | 2.3 | 208 | 539 | 1,045 | 2 | 2.2 s | 13.4 s |
| `0f3f758` | 3 | 31,900 | 1,379 | 22,330 | 641,950 | 2.6 | 279 | 810 | 1,474 | 180 | 2.3 s | 13.8 s |
| `d755b50` | 1 | 39,398 | 1,959 | 27,579 | 790,713 | 2.2 | 92 | 235 | 488 | 0 | 1.8 s | 14.2 s |
| `d755b50` | 2 | 38,726 | 1,911 | 27,108 | 777,604 | 2.2 | 68 | 133 | 305 | 0 | 1.5 s | 13.7 s |
| `d755b50` | 3 | 38,540 | 1,901 | 26,978 | 775,659 | 2.0 | 69 | 147 | 317 | 0 | 1.5 s | 13.3 s |

- "Complete" includes the 12 s outage, so it says little about the handover's speed.
- Each run retried 26,000 to 37,000 attempts, nearly all of them connections that the dead server refused.
- The waits include the generator's own lag: at worst 304 to 703 ms in the baseline's runs, and 154 to 277 ms in the later ones.
- The host was busy in the baseline's turns 1 and 2: the vCPUs waited 141 s and 98 s in all, against under 5 s in the other four.
  Run 3 is the fair comparison.
- The gain was not traced to single changes. One of them is in the launcher: `862f4a6` gives each local process a share of the cores.

## 300 KB, with no fault: all six runs failed

None was complete 130 s after the boundary, and calls failed in each. The limit ended them before the check, so there is no verdict.

| commit | run | sent a second | calls done | calls failed | routes not complete |
|---|---|---|---|---|---|
| `0f3f758` | 1 | 4,067 | 369,528 | 9,703 | 1,292 |
| `0f3f758` | 2 | 3,891 | 480,589 | 65,260 | 1,352 |
| `0f3f758` | 3 | 5,575 | 663,530 | 124,225 | 1,603 |
| `d755b50` | 1 | 6,675 | 802,890 | 139,723 | 1,564 |
| `d755b50` | 2 | 6,565 | 780,796 | 145,014 | 1,815 |
| `d755b50` | 3 | 6,687 | 791,077 | 151,617 | 1,873 |

The likely cause is a full disk, but the errors were not kept, so this is inferred. At 6,600 requests a second, 20% of them PUTs, three
copies take 1.2 GB a second, and replaced blobs stay for the 5 minutes of `grace`. The disk had 79 GB free at first, and 48 GB by the
last turn, because runs that were killed left their data. In the five later runs the slowest recent call took about 0.53 s, which fits
four quick refusals and their back-offs. The baseline's first run had calls of 63 s.

The preload and the capacity run alone take 9 to 12 GB (below), and the handover copies files again. Whether copying also falls
behind at this load is not known. The wrong guess was that this run would end in about a minute and fit the disk.

So neither commit has a time until complete with no fault. The calm wait (`--share 0.7 --replace 0 --fault none`) was not measured either.

## Capacity at 300 KB

Those runs printed no capacity, so it was measured apart, on a fresh VM of the same kind, with the commits taking turns.

    ./baton up --servers 9 --skew 2s --dir D
    ./baton bench --cluster D/cluster.json --buckets 5000 --keys 1 --size 300KB --workers 128 --duration 5s --keep

Every promise held and no call failed. Each run left 9 to 12 GB on the disk. About 8% of the calls were reads of absent keys, which are cheap.

| commit | operations a second, runs 1 to 3 | for each server core | p99.9 wait in ms, closed loop |
|---|---|---|---|
| `0f3f758` | 5,515; 6,954; 6,674 | 243; 303; 295 | 142; 86; 92 |
| `d755b50` | 7,143; 8,292; 8,697 | 373; 419; 440 | 158; 122; 104 |
