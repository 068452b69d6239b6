# The goals of scale, and what the sizing rests on

Each figure is from the entry that its row links to. Most are of one run, and none of those lasted more than minutes.

## Repair and moves

The goals are for clients at 70% of capacity, with a p99.9 within twice the calm one.

| Goal | Verdict | Figure | Bottleneck |
|---|---|---|---|
| [Refill shards at 50 MB/s](../decisions/one-way-to-repair.md#refilling) | Met in two runs of three | 41, 65 and 64 MB/s, with 2.7, 1.4 and 1.2 times the p99.9. The disk was memory with capped writes. | The bytes that a busy server may have under way |
| [Copy 100,000 records a second](../decisions/background-work-on-idle-cores.md#measurements) | Missed | 13,000; 41,000 beside 500 calls a second | 31 µs of CPU for each, a third of it in comparing |
| [Eight splits at once are no slower](../decisions/background-work-on-idle-cores.md#measurements) | Met, though not at 70% | 5.0 s, against 8.0 | |
| [Find why coding stalled](../decisions/why-coding-stalled.md) | Met | Four causes, reproduced in fake time | |

## What a server spends

| Goal | Verdict | Figure | Bottleneck |
|---|---|---|---|
| [Connections follow use](../decisions/connections-that-follow-use.md) | Built, and not shown at 1,020 | 105 descriptors when idle, and 1,730 under load | They close only after five idle minutes. |
| [A call among 1,020 costs at most 1.5 times one among 60](the-target-on-sixty-machines.md#1020-servers) | Missed | 2.5 ms, down from 11. That is ten times an older run among 60. | Nearly every message wakes a process. |
| [An idle server takes under 1% of a core](the-target-on-sixty-machines.md#1020-servers) | Met with no buckets | 0.7%; [3.3%](../decisions/repair-follows-the-changes.md#measurements) with 20,000 routes | |
| [A move among 250 servers on 10 cores fails no call](../decisions/an-overload-must-not-feed-itself.md) | Met | None failed, but the longest took 11.7 s. | Handshakes, at 19% |
| [Repair's cost follows the changes](../decisions/repair-follows-the-changes.md) | Mostly met | 7% of a core, down from 30% | 1.3% still goes to a walk over all routes. |
| [Changes of the config are cheap](../decisions/what-a-version-costs-the-fleet.md) | Partly met | 20,000 buckets took 27 s among 1,020, and no client gave up. One restart among 400,000 kept its controller. | Every server applies every change. `status` can time out after that restart. |
| [Sudden skew fails no call](../decisions/splitting-by-strain.md#sudden-skew-on-one-machine) | Missed | 0 to 1.2% among 24 servers; not run again among 1,020 | A bucket spreads in steps of 6 s. |

## [The target](the-target-on-sixty-machines.md)

| Goal | Verdict | Figure | Bottleneck |
|---|---|---|---|
| 115,000 calls a second on 60 machines | Missed | 89,500, and 22% failed | Suspected: calls keep their turns while they wait for three starved machines. |
| The storm, at that rate | Missed | At half of it, none failed, with 1.1 times the p99.9. | As above |
| A whole redeploy | Missed | No valid run | |
| Fifteen servers rebuild a dead one at once | Met, in part by inference | Twenty fetched over 100 MB each in one rebuild of 35 s. | |
| 1,000 servers through the storm | Met | None failed, and the p99.9 was 486 ms. Those loads have no verdict on their answers. | |
| 1,000 servers through the loss of a zone | Missed | 5% failed | Suspected: quorums that needed a starved host |

## The sizing

The manual's figures were worked out again from the runs.

- **Cores and disk for each byte** follow from measured figures, and the SSDs' rates from the load.
- **The 9 hours of a rebuild rested on no run.** They took a lone server's rate to hold for each of many. The one run with many rebuilt 96% of 4.5 GiB in 35 s. That is 133 MB/s in all, or 38 hours for 18 TB.
  So short a run probably understates the rate, but nothing shows that. The manual now uses 38 hours, and the chance of a loss from servers alone is about twenty times what it said.
- **The 30 GB of indexes had no run in the journal.** [The measured size](../decisions/bounded-free-space.md#measurements) is 14 GiB.
- **The rates of failure, and a zone's week, are assumptions.**

With λ = 0.05 a year and p = λ times the time of a rebuild, a set of n servers loses f of them at the rate n · C(n−1, f−1) · λ · p^(f−1).

| Hours | 200 triples | 1,900 groups at 5+4 | At 6+3 |
|---|---|---|---|
| 9 | 7.9e-8 | 4.2e-13 | 6.5e-9 |
| 38 | 1.4e-6 | 1.3e-10 | 4.9e-7 |
| 122 | 1.5e-5 | 1.4e-8 | 1.6e-5 |

A zone is lost 0.03 times a year, and nothing is taken to be rebuilt in its week. That adds 5.5e-6 for triples. At 5+4 it adds 3.3e-5 more, for a second zone or two of the other 40 servers. At 6+3 one server is enough, which adds 1.2e-3.
