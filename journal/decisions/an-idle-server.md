# What an idle server spends

**Problem.** With 120 servers on one machine, each took 1.5 to 4% of a core while doing nothing. The goal is 1%.

A profile showed no culprit: 40% was Go's scheduler. An execution trace (`/debug/pprof/trace`), listed as the goroutines that run at each wake-up, showed about 70 wake-ups a second,
at 6 context switches each. So the cost is waking, with cold caches, and hardly depends on what is done then.

The machine was a 32-vCPU AMD EPYC VM with a load average of 60 to 400 from other work. `baton bench --buckets 5000 --keys 1 --size 20KB --duration 1s --rate 10 --keep` filled the cluster.
CPU time is the sum of `/proc/PID/task/*/schedstat`.

| Change, each on top of the last; samples of 10 s in the first minute | Share of a core | Context switches a second |
|---|---|---|
| None | 2.1% | 442 |
| Regular tasks wake on multiples of their period (`env.UntilTick`), so together. A report sleeps once and not twice. A connection with no call stops its timer. The sweep of a new cluster no longer sorts all routes twice a second. | 1.6% | 280 to 330 |
| Pebble's scheduler of compactions runs without its timer, which woke each index ten times a second | 1.35% | 169 |

Missing bodies are now also looked for once a second instead of four times, while there are none. That was 8% of the profile. Then both programs ran side by side, and all 120 servers of each were measured for 2 minutes:

| Mean, and the range of the means of ten | Before | After |
|---|---|---|
| From 15 s after the load | 2.34% (2.32 to 2.38) | 1.26% (1.23 to 1.30) |
| From 5½ minutes after | 1.65% (1.63 to 1.67) | **0.87%** (0.86 to 0.90) |

The two rows differ by the 400 connections that plain clients had made each server open, which are checked five times a second until they close after 5 idle minutes.

**Left as it is.** Four reports a second, since the controller judges health by them. A disk's probes, since they bound how long a dead disk counts.
These servers held 2.5 MB each. One with terabytes is never idle: its scrubber reads 16 MiB a second, and its slow sweep tests 100 pieces.

Rounding every long timer inside the runtime would have needed no change to the callers. Rounded up, a period of 250 ms becomes 500. Rounded to the nearest, timeouts fire early.

**What went wrong.** With every pass of the sweep on the tick, 1 to 3 seeds in 100 kept a dead blob for ever. The simulator's windows were renewed every 500 ms too, so each pass met
the same phase, in which no floor was old enough for a verdict. Sleeping after the work had made the passes drift, by accident. A pass that had work is now repeated after a random time.
