# Seeds in processes of their own

**Problem.** CI's 15,000 seeds were over half of its CPU time. The profile is flat, but two things stood out. The invariants spent 15% asking whether any server had lost data.
And each check of what is synced opens a world of its own, whose close pauses the garbage collector: 590 times for each seed of `TestDisks`. A pause stops every thread of the process.

No change below alters a run: the counts of events are the same.

## On two cores

These are CPU-s for `-run '^Test(Seeds|Disks|Coding)$' -seeds 30`, each suite on two cores of a busy AMD EPYC VM. Each row includes those above it.

| Change | First run | Second | Verdict |
|---|---|---|---|
| None | 97 | 99 | |
| Ask once for each key, and return early for a server that never lost anything | 82 | 75 | Kept |
| Close nested worlds in batches of 64 | 87 | 78 | No gain here, as expected |
| Profile-guided optimization | 85 | | No gain beyond the noise, and its build takes 340 CPU-s |

## On 32 cores

The guess was that batches would pay here, since they need 64 times fewer pauses. These are CPU-s for `-run '^TestDisks$' -seeds 128`, in three alternate runs on a quiet 32-vCPU VM.

| | Each world closed at once | In batches (`4f332db7`) |
|---|---|---|
| One process on 32 cores | 301, 280, 276 | 377, 378, 361 |
| One process on 16 cores | 188, 189, 173 | 238, 213, 213 |
| 16 processes of one thread | 149, 141, 144 | 181, 157, 144 |

**The guess was wrong: batches cost up to a third more.** The cause was not profiled. Probably the waiting worlds keep their copies of disks alive, so the heap is larger, and each pause is longer.

The last row was only meant to show the limit. It showed that the cost is the sharing of one collector, and not the count of pauses: 16 processes ended in 10 s, and 32 threads in 13 to 14 s.
Part of the step from 32 cores to 16 may be the VM's, whose vCPUs may share physical cores.

**Decision.** A batch gives its seeds to workers, which are copies of the test program with one thread each. It still sums the states that they reach. A crash now names its seed.
The check for goroutines that are left over allowed one for each core, and now allows none.

With one thread, no setting of the collector gained over 3%: `GOGC` of 200, 400 and 2,000 in place of 800, `madvdontneed=0` and `gcshrinkstackoff=1`.
A typed heap and copies of disks that share their files were not built. Each is under 4% of the profile.

**Cost.** 120 more lines, and a profile needs `-cpu 1`.
