# Four failures on a crowded machine

One run of CI took 58 minutes, where earlier ones took 40. The kernel counted much stolen time.

| What failed | Why | What changed |
|---|---|---|
| `TestSoak`, `TestSoakWhileCoding`: "the descriptors keep growing" | The machine stalled for 2 s. The load opened a connection for each waiting call, and kept it. | The gauge leaves out connections that the test itself still holds open. |
| `TestHandoversAndACrashOnARaceBuildWithTheCache`: no floor rose | Its servers were starved from the first second. | It no longer runs beside the simulator. |
| `coding-seeds` timed out at seed 4,644 | It had run for 40 minutes at idle priority, beside the tests on processes. | It starts after them. |
| `TestOneFaultAtABoundary`: a 503 on a busy versioned key | Rounds were slow, at a CPU pressure of 78%. | It no longer runs beside the simulator. The line of a busy key has its own entries. |

**The gauge.** Pausing six servers for 2.2 s took their descriptors from 470 to 1,013. Without the load's connections they went from 374 to 430.
A connection that the load has closed still counts until the server closes it, so a leak of those shows as before. The limit is unchanged.

**The new order is an easing,** as a second reader (a model) pointed out: no limit changed, but two tests that had failed lost their background load. It is the order that f375ef6 had.
The busy key's collapse is now shown [in the simulator](../bugs/a-line-on-slow-disks.md), where it does not depend on the machine.

**The race build** was not made to fail again. It needs under three cores, at 12b2ab5b as now, and passed with a p99.9 of 70 ms beside a simulator at idle priority.
That the host starved it is an inference. A cluster that is given less CPU than its load needs does not catch up.
