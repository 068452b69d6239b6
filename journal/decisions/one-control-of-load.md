# One control of load, which sees the disks

## The problem
Admission did not see the disks. A request stopped counting after 16 mean requests, so when every write was slow, every write stopped counting and more came in.
With capped disks at twice the peak it refused nothing, and the p99 was 6 to 11 s. It also restrained only one bucket: a flood in four raised the others' p99 150 to 440 times.
Three packages each kept their own record of which servers were slow or silent.

## What was built
| Part | Before | Now |
|---|---|---|
| The limit | 128 to 512 requests | A weight of 384, with one unit for each 32 KiB. Reads and writes each have it. |
| A request that hangs | Stops counting after a time | Stops counting once a like request that began much later has ended. A slow disk overtakes nothing. |
| The queue | In order of arrival | Fair by bucket and weight |
| Floods | One bucket, found by its surge or by its share of the time | Any number, found by their surge alone. They share one allowance. |
| Refusals past the budget | Wait in the queue | Were refused late, and [now wait again](#three-figures-that-had-got-worse) |
| Health | `peers`, `blob/holders.go` and `reclaim/calls.go` | `peers/health.go`: one record for each server and kind of call, which also probes |
| Background copies | A gate for each holder | `pace.Turn`, for repair, moves and coding |
| A holder says "busy" | At 128 MiB queued, or after a call of 5 s | Also at 8 MiB and a second behind. It is `NotReady`, which format 2 already takes for "try elsewhere". |

Admission is hardly shorter: 695 lines against 767, with 27 constants against 43. The pacer still has two allowances of time beside that of bytes, for loops and for tasks that rest.
Moving the resting tasks to turns would change how routes are copied before a boundary, which was not measured.

## Options that were not built
| Option | Why not |
|---|---|
| A fair queue alone | [Most harm is done inside the servers](shedding-load.md#the-noisy-bucket), where nothing queues. |
| Always keep waits near their least, as a delay-based TCP does | After a stall the backlog would drain at the restrained rate, which may be below the load. Only a load that has risen may be held back. |
| One limit for reads and writes | Writes behind slow disks would take every place, and cached reads would wait for them. |
| Shrink the limit on a holder's "busy" | The weight already keeps a disk's queue under a second. One slow disk should move writes, and not slow a whole server. |

## What went wrong on the way
- **Deficit round robin starved second requests.** A bucket with nothing waiting has no debt, so among 3,000 buckets a second request passed ten rounds of newcomers: 2.2 s in the model. Turns are now finishing times, in a heap.
- **The probe outran the disks.** A full lane let one more in every 20 ms, to learn whether the rest had hung. Disks capped at 40 MB/s take 44 writes a second, so the p99 was 7 s. The gap now follows the mean request.
- **The peak was of cheaper work.** Writing the files first set a peak for writes that the mixed load never reached, so the overload looked like a hiccup for 5 s. A queue of a second that is clearly growing now counts too.
- **The others' usual wait included the onset.** It now rises by a thirty-second at most in each 100 ms, and falls by half the gap.
- **One gap of 200 ms among the others let the whole flood in.** They then starved, and so stayed silent. Silence now counts arrivals too, and lets one more in with each millisecond.
- **Of twelve floods the last were never found.** The first were restrained by then, so the rest did not pile up. Buckets that surge in the same 100 ms now join them.
- **A wait decayed by a negative time.** The clock was read before the lock, and a starved server shifted by a negative count and crashed. A run with a thousand servers found that.

## The tests that had been loosened
These are back at their first limits, from commit 487ee76. All of the package's tests pass with `-seed` 1 to 30, where two seeds had failed.

| Test | It had become | It is again |
|---|---|---|
| Twice the capacity | A tenth of the speed, 2 s to refuse, no bound on the p99, and 4 s to recover to 20 ms | Full speed, 1 s, 110 ms, and 1 s to recover to 3 ms |
| A closed loop after a flood | 25 s to settle | 5 s |
| A server that serves nothing | Offered twice its capacity | Offered 70% |
| Clients that retry at once (commit 6919cb0) | Dropped | The same upper bound. The lower one is 99% of the budget, since the count is now the budget itself, give or take ten in 20,000. |

A review of the rewritten tests found three more things. These figures are the model's, and the measurements below were made before the first two changes.

- **A job that began alone was held back.** It got a tenth of the server for 200 ms, since its own first requests counted as the others'. A new exemption in `TestOrdinaryLoadsAreNotHeldBack` hid that.
  The exemption is gone. A bucket floods only if another has just been heard, and one that did no harm is let go once the others have gone.
- **One slow request ended a surge's trial,** and the allowance then grew too slowly. That failed the test of a harmless surge on 10 of 600 seeds. It now takes two in a row, and 2 seeds still fail: 88 and 446.
- **Past the budget, every refusal is late,** by 0.7 to 2 s. `TestRefusalsKeepToTheirBudget` used to demand that none be, while the excess waited in the queue. That cannot hold together with the short queue
  that the test at twice the capacity demands, so it now bounds the served requests' p99 instead. Within the budget refusals are prompt, which a test shows.

## Measurements
One idle 32-vCPU AMD EPYC VM ran four or five small clusters at once, each on its own cores, with data on tmpfs and three servers. The generator had two to four further cores.

    baton-lab compare overload --dir /dev/shm --duration 6s --size 300KB 'b=BATON_UP=--servers=3 taskset -c 0,1 ./baton-lab start'

The rows for disks have four or five cores, and `INJECT_DISK_MB_S=100`, which caps only writes. Each cell has three runs. The first two columns ran alternately.
The last ran later and alone, on a newer commit (8728abc and after). It sheds a clearly growing queue sooner, runs 96 for each core, and eases a restraint more slowly. Those three were not measured apart.

| Twice the peak for 12 s | The old gate | c941891 | The last |
|---|---|---|---|
| Disks: goodput, % | 134 to 158 | 176 to 177 | 177 (one run; see below) |
| Disks: p99 when served, ms | 5,962 to 10,685 | 698 to 3,160 | 686 to 1,065 |
| Disks: p99 of `SlowDown`, ms | None came | 8 to 10 | 8 (one run) |
| Disks: p99 3 s after the fall, ms | 1,421 to 2,843 | 5 to 14 | 6 (one run) |
| CPU, 300 KB: goodput, % | 87 to 109 | 74 to 83 | 57 to 68 |
| CPU, 300 KB: p99 when served, ms | 2,732 to 7,807 | 4,284 to 5,541 | 1,342 to 1,746 |
| CPU, 300 KB: p99 of `SlowDown`, ms | 172 to 219 | 145 to 154 | 84 to 101 |
| CPU, 300 KB: p99 3 s after the fall, ms | 13; 21; 4,639 | 13 to 21 | 31; 36; 1,582 |
| CPU, 4 KiB: goodput, % | 66 to 92 | 83 to 88 | 67 to 95 |
| CPU, 4 KiB: p99 when served, ms | 1,158 to 1,991 | 899 to 1,225 | 879 to 2,026 |
| CPU, 4 KiB: p99 of `SlowDown`, ms | 566 to 621 | 924 to 1,522 | 1,350 to 2,030 |

Goodput counts the calls that were due in those 12 s, whenever they were served, so a long queue flatters it. Over 100% with capped disks means that reads pass while writes are shed.
Two of the last runs with disks found peaks of 3,098 and 6,129, where the cap allows about 1,500. Why is not known. They were offered four and eight times the capacity, and half of their peak was still too much.

**Bound by disk, the goals are met but for the first two seconds. Bound by CPU, goodput is missed, and at 300 KB it got worse.** Three causes are likely, and were not separated:
a refused PUT's body is still read, reads and writes have equal limits so that the dearer writes rise from 22% to 30% of what is served, and the lower limit on two cores makes smaller batches.

| The others' p99, as a multiple: over 6 s (in the median second) | The old gate | c941891 | The last |
|---|---|---|---|
| 300 KB, 256 clients | 1.9 (1.7) | 13 (1.8) | 6.4 (2.0) |
| 300 KB, a flood of twice the peak | 3.0 (3.1) | 9.5 (2.6) | 9.6 (2.4) |
| The same in four buckets | 431 (415) | 19 (5.0) | 16 (2.2) |
| 4 KiB, a flood | 5.1 (1.4) | 10 (2.1) | |
| The same in four buckets | 176 (159) | 10 (1.6) | 26 (2.5) |
| Capped disks, a flood | 45 (4.6) | 4.8 (2.4) | 3.3 (2.0) |

These are medians. **The goal of 2 is missed, mostly in a flood's first second**, where the others' p99 is 40 to 540 ms. For one flooding bucket on two cores that second is worse than with the old gate.
A slower rise of the allowance did not mend it, so the guess is now the eight or more requests that run before a bucket is marked, and the accepting of its connections. That was not confirmed.

**Slow clients.** `baton-lab slow --duration 20s`, one run, with three servers on five cores: none of 43,878 transfers failed. The others' median doubled, and their p99 rose from 4 or 5 ms to between 84 and 121, or 21 to 27 times.
The old gate was not run on so few cores, and gave 3 to 9 times on 32. The collector is still the first suspect.

## Three figures that had got worse
Goodput at 300 KB, the wait for `SlowDown` at 4 KiB, and a flood's onset were all worse than at a984b69. Alternate runs confirmed each.
They used the command above on an idle 32-vCPU AMD EPYC VM, up to six clusters at once, with one generator program for all. Cells are the median and range of three runs.
The first of the three rounds was disturbed each time, and gives most of the extremes: its peaks were low, which inflates goodput.

**What refusals must cost.** At twice the peak, a share r / (s - r) of goodput goes to them, where r is a refusal's cost and s a request's.
At 300 KB, s is 1,290 µs. We estimate r at 32 µs and 22% of a 300 KB read, under 70 µs, so they take about 5%. They were not the cause, and neither was reading their bodies.
At 4 KiB, [r is 30% of s](shedding-load.md#the-wrong-guess-that-refusing-is-what-saves-goodput), so they would take 44%. Somebody has to wait there.

| Cause | How we knew | Change |
|---|---|---|
| Equal limits gave the cores to writes | In 8 s at the peak, 2,445 PUTs and 8,783 GETs were served. At twice the peak, 2,448 and 5,308, with the same profile. | While reads are overloaded, writes get a third of their limit. |
| A short queue left the clients nowhere else to wait | 4,096 connections over 3,000 refusals a second is 1.4 s each. | Past the budget requests wait. Refusals are late only once 4,096 do. |
| A bucket in use needed about 70 requests to be found | By arithmetic: it was compared with the last 256 arrivals, which on a quiet server go back 3 s. | A cumulative sum, which starts with the surge and needs about 12. |

Each change was first measured by a switch in one build. The second did nothing for the p99 at that point.

| | a984b69 | No change | With it |
|---|---|---|---|
| 300 KB, goodput, %: half the writes' limit | 100 (98 to 198) | 68 (64 to 92) | 94 (78 to 107) |
| The same with a third, and the other changes | | | 103 (101 to 105) |
| 4 KiB, goodput, %: half the writes' limit | 90 (75 to 111) | 83 (50 to 91) | 94 (77 to 101) |
| 4 KiB, median `SlowDown`, ms: waiting | 9 (9 to 16) | 545 (275 to 603) | 50 (27 to 55) |
| Its p99 | 607 (598 to 748) | 1,524 (1,226 to 1,547) | 1,881 (1,071 to 2,012) |
| 300 KB, a flood, the others' p99 as a multiple: the sum | 2.8 (2.0 to 4.2) | 7.2 (6.6 to 7.9) | 2.1 (2.1 to 4.2) |

What failed:
- **Waiting alone.** The slowest lane gathered the connections and passed a bound of 2 s on its queue. Its refusals then stayed late. That bound is gone, and a queue of half a second may refuse four times as many.
- **Judging that half second by bucket** broke the test of twice the capacity on 16 of 30 seeds. **A budget for each lane** nearly doubled the refusals on one seed.
- **A lower threshold for the sum** restrained an innocent bucket on one seed of 30.
- **Half of both limits** gave 87% (75 to 98). A first allowance of 0.4, a harm of 1.2 and a slower trial each left the flood at 2.3 to 2.5 times.

| The result | a984b69 | 3c7335c | Goal |
|---|---|---|---|
| 300 KB: goodput, % | 91 (85 to 188) | 122 (119 to 141) | 90 |
| Writes, % of those served (22 offered) | 22 | 19 | |
| p99 when served, ms | 3,164 (2,982 to 3,485) | 1,197 (938 to 1,215) | 1,000 |
| p99 of `SlowDown`, ms | 212; 346; none came | 46 (45 to 61) | 100 |
| 4 KiB: goodput, % | 91 (65 to 98) | 88 (51 to 90) | 90 |
| p99 when served, ms | 1,103 (1,103 to 1,451) | 2,034 (1,566 to 5,706) | 1,000 |
| p99 of `SlowDown`, ms | 616 (87 to 743) | 353 (157 to 608) | 100 |
| A flood of 300 KB: the others' p99, as a multiple | 2.3 (2.1 to 3.4) | 2.7 (2.4 to 2.9) | 2 |
| The same in four buckets | | 3.4 (3.0 to 9.7) | 2 |
| A flood of 4 KiB | 3.4 (3.3 to 4.8) | 8.8 (5.7 to 19) | 2 |
| Capped disks: p99 when served, ms | | 737 (697 to 940) | 1,000 |

Goodput passes 100% partly because reads replace writes. The peak, from runs of 3 s on a new cluster, is probably low too.
At 300 KB the p99 comes from the overload's first 3 s, and is mostly 0.3 s after them. With capped disks, two runs again found a peak that the cap does not allow.

**Two figures at 4 KiB are still worse than at a984b69.** Served calls wait longer, most in the first seconds. The wait moved from the refused to them, and the writes' smaller lane probably holds the longest.
And a flood's first second gives the others a p99 of 70 to 224 ms, against 43 to 74. A trace shows the flood marked within its first 100 ms and held to one request, while 4,096 connections arrive in 0.4 s.
So we suspect the cost of accepting them, which comes before the gate. Why that would have risen is not known.

`TestRefusalsKeepToTheirBudget` again allows no late refusal. Its bound of 110 ms on the p99 became 1 s: 4,000 clients at 10,000 a second wait 0.4 s, either in the queue or for a refusal.

## Repair
A piece had counted as a last copy until the group's other members had answered, so every refill began at full speed. It no longer does. The allowance now also starts a piece while under 2 MiB, which makes six of 300 KB and not five.
Each row is one run of `baton-lab refill`, at 70% of capacity. The capped ones had eight cores, on tmpfs.

| | Idle, MB/s | At 70%, MB/s | p99.9 calm; during; after the first second, ms |
|---|---|---|---|
| `--files 16000` | 701 | 220 | 34; 151; 55 |
| `--size 17000 --files 80000` | 225 | 76 | 20; 86; 34 |
| `--files 5000`, capped at 100 MB/s | 96 | 51 | 21; 35; 36 |
| The same with `--dead` | | 12 | 21; 65; 54 |

The first two reach a third of the idle speed. Their tail is within twice calm but for the first second, when the server has just restarted and copies its records.
With six servers in three zones, a dead one's pieces all go to the one other server of its zone, which must take the zone's writes too. So that row has no bandwidth left over, and says little about twelve.

## The storm's tail with small files
[About 10 ms had been lost](a-sick-server-that-clients-use.md) since 2b4720e. Four builds ran `baton demo --rate 5500 --size 12KB --tail 1.2 --second-move=false --avoid-victim --fault pause` at once, on eight cores each, twice.
Their p99.9 was 139 and 128 ms at 2b4720e, 175 and 155 at efe62cd, 141 and 142 at c6d684f, and 168 and 129 with this gate. Each used 1.14 to 1.17 ms of CPU for an operation.
So no build does more work, and the shared machine hid any 10 ms. The cause is still not known. The next step is one build at a time, at a fixed rate: the first figures were each at 70% of their own capacity.
