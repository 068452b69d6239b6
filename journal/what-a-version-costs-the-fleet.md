# What a version of the config costs the fleet (open)

**Problem.** Twelve clients that each created the same 40,000 buckets took over a minute on 1,020 servers.

**What is known,** from 40 servers on three cores of a busy AMD EPYC VM. Two copies of `baton bench --buckets 5000 --keys 1 --preload 0 --rate 1 --duration 100ms` ran at once.

- A version held only 32 new buckets. Callers who have been answered just miss the next version, so they seem to form two cohorts that take turns.
- The profile is flat: 3% for applying changes, 4% for snapshots, and 26% in system calls. Each version costs every server a receipt, a watch and two syncs.
- For each version, `Holder.reconcile` and `currentChoices` walk all the groups. That did not show at 40 servers, and grows with the fleet.

**Tried.** After a crowded round, the controller [rests for as long as the write took](resting-between-versions.patch). Two runs of each:

| | Versions | Seconds | CPU, s |
|---|---|---|---|
| As it is | 158; 160 | 13.5; 14.1 | 36.6; 37.6 |
| With the rest | 128; 125 | 12.6; 11.8 | 32.3; 29.9 |

The guess was that it would halve the versions. It is not in the product: it has no test, and its cost to a small cluster's rate was not measured.
Nothing was done about controllers that give way on starved cores.
