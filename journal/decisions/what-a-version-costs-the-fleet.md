# What a version of the config costs the fleet (open)

**Problem.** Twelve clients that each created the same 40,000 buckets took over a minute on 1,020 servers.

**What is known,** from 40 servers on three cores of a busy AMD EPYC VM. Two copies of `baton bench --buckets 5000 --keys 1 --preload 0 --rate 1 --duration 100ms` ran at once.

- A version held only 32 new buckets. Callers who have been answered just miss the next version, so they seem to form two cohorts that take turns.
- The profile is flat: 3% for applying changes, 4% for snapshots, and 26% in system calls. Each version costs every server a receipt, a watch and two syncs.
- For each version, `Holder.reconcile` and `currentChoices` walk all the groups. That did not show at 40 servers, and grows with the fleet.

**Tried.** After a crowded round, the controller [rests for as long as the write took](../patches/resting-between-versions.patch). Two runs of each:

| | Versions | Seconds | CPU, s |
|---|---|---|---|
| As it is | 158; 160 | 13.5; 14.1 | 36.6; 37.6 |
| With the rest | 128; 125 | 12.6; 11.8 | 32.3; 29.9 |

The guess was that it would halve the versions. It rests even when every caller is back.

## Waiting for the callers

After a version with eight callers or more, the controller now waits until as many have asked again, for at most as long as the version took.
These are single runs of one such `baton bench` with 4,000 buckets, among 250 servers on 8 cores of that VM.

| | Versions | Seconds | Servers' CPU, s | Members' CPU, s |
|---|---|---|---|---|
| No wait | 127 | 18.0 | 121 | 11.0 |
| For seven eighths of the callers, up to twice the version's time | 88 | 16.1 | 111 | 8.6 |
| For all of them, as long | 85 | 18.9 | 129 | 9.7 |

Seven eighths leave the slowest callers to every other version, which `TestCallersWhoComeBackShareAVersion` showed. The limit was then halved, without a new run: a version can at most double in size, so a longer wait must lose time.

**A third fewer versions saved the servers nothing that shows.** So the guess that versions are what they pay for was wrong, at this size. With twelve clients and 3,000 buckets, versions fell from 94 to 73, and the servers took 178 s both times.
That profile is flat too: 9% for commits, 7% for checkups, 3% for handshakes, and 2% each for applying changes, saving them and `Holder.reconcile`. Every server still applies every change.
[Restarts among 400,000 buckets](an-overload-must-not-feed-itself.md#a-report-that-could-never-arrive) are described apart.
