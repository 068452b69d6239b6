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
| Refusals past the budget | Wait in the queue | Are refused late, so the queue stays short |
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
