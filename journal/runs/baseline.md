# The baseline

The tag `baseline` is `0f3f758a353f2fa2ffec8a2348dedb1128a3ddc5`, the first commit at which `TestStorm` held: 9 server processes with
2 s of skew, 5,000 routes replacing all three owners at one instant, one server killed at that instant, a second move ordered before
the first was complete, and uploads trickling for 10 s. At the test's 1,000 requests a second no promise broke and no call failed.

The storm test, the old-owners test and the AWS CLI test were each run, and passed, in a clean checkout of `0f3f758`.

Here it is measured against the later commits `d755b50bf0d8` and `ce552739d1dd`.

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

The storm was run three more times at `ce55273`, on a fresh VM of the same kind, each time just after one of the short-grace runs below.
Again every promise held and no call failed.

| commit | run | capacity | for each server core | sent | calls | p50 | p99 | p99.9 | max | over 1 s | settled | complete |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `ce55273` | 1 | 39,055 | 1,938 | 27,338 | 786,156 | 2.2 | 70 | 141 | 315 | 0 | 1.8 s | 16.1 s |
| `ce55273` | 2 | 40,635 | 2,001 | 28,444 | 817,006 | 2.1 | 67 | 147 | 464 | 0 | 1.7 s | 15.1 s |
| `ce55273` | 3 | 39,326 | 1,941 | 27,528 | 791,413 | 2.0 | 74 | 236 | 563 | 0 | 1.5 s | 15.3 s |

"Complete" came about 1.6 s later than at `d755b50`. The two did not take turns on one VM, and the cause was not traced.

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

The preload and the capacity run alone take 9 to 12 GB (below), and the handover copies files again.
The wrong guess was that this run would end in about a minute and fit the disk.

## 300 KB, with a short grace: the disk had room, and all six runs failed again

To test that cause, `0f3f758` and `ce55273` took turns on a fresh VM, with settings that give space back quickly. `df` was read every 2 s,
and each run began with 78.7 GiB free.

    timeout -k 10 90 ./baton demo --share 0.7 --size 300KB --keys 1 --fault none --second-move=false \
        --set grace=2s --set renew-every=10s --new-keys 0 --dir D

None was complete when the limit ended it, about 70 s after the boundary, so again there is no verdict. The counts and the slowest wait
are from the last line of progress. "Done a second" is the calls done over the whole time of the load.

| commit | run | sent a second | done a second | calls done | calls failed | slowest wait | settled | least free, GiB |
|---|---|---|---|---|---|---|---|---|
| `0f3f758` | 1 | 4,041 | 1,095 | 87,084 | 18 | 78 s | 3.1 s | 55.7 |
| `0f3f758` | 2 | 5,460 | 1,870 | 150,142 | 0 | 58 s | 3.4 s | 51.9 |
| `0f3f758` | 3 | 5,365 | 1,971 | 158,469 | 0 | 69 s | 3.6 s | 50.3 |
| `ce55273` | 1 | 5,077 | 2,885 | 231,974 | 249 | 74 s | 2.8 s | 56.9 |
| `ce55273` | 2 | 6,498 | 3,107 | 252,617 | 56 | 76 s | 2.8 s | 56.3 |
| `ce55273` | 3 | 5,949 | 3,104 | 252,337 | 235 | 66 s | 2.6 s | 52.4 |

The vCPUs waited for the host 136 s and 24 s in all in each commit's first turn, and under 2 s in the rest. The demo prints its attempts by cause
only at the end, so those were not seen. These were the two commonest warnings in each run's server logs, cut at 130 characters:

| warning | count at `0f3f758`, runs 1 to 3 | at `ce55273` |
|---|---|---|
| PUT refused: too few servers answered: too many writes are waiting for the disk | 4,635; 4,978; 3,699 | |
| PUT refused: too few servers answered: too many requests are in progress | | -; 1,676; 1,648 |
| write is indeterminate: too few servers answered | -; 832; 716 | 2,344; -; 1,133 |
| write is indeterminate: the floor has risen | 881; -; - | 2,057; 1,455; - |

Known:

- More space alone does not make this run pass with these settings. With 50 GiB or more free, the cluster did 27% to 57% of the load that
  was sent, its queues overflowed, and calls failed. The second wrong guess was that space was the only obstacle.
- The handover is not the only cause. In run 3 of `ce55273`, about 59,500 calls were due by the boundary, and only 50,897 were done 5.3 s after it.
- These runs failed in another way than the first six: a few failures and waits of a minute, against many quick failures.
- In five of the six runs the demo had not exited 10 s after SIGTERM, and was killed.

Still guesses:

- That the disk filled in the first six runs. The different failure fits that, but those runs were not repeated with `df`.
- That the 5 s capacity run overstates what the cluster can sustain at 300 KB, so that 70% of it is an overload.
- That the settings added to the overload. They renew 500 routes a second, and start compaction within the run. They may also explain
  "the floor has risen". Neither the disk's throughput nor a profile was recorded.

## 300 KB at a fixed rate: the time until complete

With default settings and a load that the one disk can carry, every promise held and no call failed in all six runs. The commits took turns on a fresh VM.

    ./baton demo --rate 1500 --size 300KB --keys 1 --fault none --second-move=false

| commit | p99.9 wait in ms, runs 1 to 3 | longest | over 1 s | settled, s | complete, s |
|---|---|---|---|---|---|
| `0f3f758` | 589; 170; 2,571 | 1,032; 300; 3,429 | 2; 0; 626 | 1.5; 1.3; 2.2 | 4.2; 2.0; 5.2 |
| `0f56a66` | 342; 112; 96 | 523; 244; 143 | 0; 0; 0 | 1.7; 1.4; 1.6 | 5.0; 6.4; 14.2 |

The later commit completes more slowly and disturbs requests less, which is the trade that pacing makes.
The calm wait (`--share 0.7 --replace 0 --fault none`) was not measured.

## Capacity at 300 KB

The failed runs printed no capacity, so it was measured apart, on a fresh VM of the same kind, with the commits taking turns.

    ./baton up --servers 9 --skew 2s --dir D
    ./baton bench --cluster D/cluster.json --buckets 5000 --keys 1 --size 300KB --workers 128 --duration 5s --keep

Every promise held and no call failed. Each run left 9 to 12 GB on the disk. About 8% of the calls were reads of absent keys, which are cheap.

| commit | operations a second, runs 1 to 3 | for each server core | p99.9 wait in ms, closed loop |
|---|---|---|---|
| `0f3f758` | 5,515; 6,954; 6,674 | 243; 303; 295 | 142; 86; 92 |
| `d755b50` | 7,143; 8,292; 8,697 | 373; 419; 440 | 158; 122; 104 |
