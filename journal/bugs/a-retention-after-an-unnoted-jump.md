# A retention comes out short after an unnoted jump back (open)

**Found by** reasoning, and then shown in the simulator.

**How it shows.** A server restarts two minutes after the calendar's last step. The controller moves the cluster's time a minute back, and cannot write that down. The server sets a retention of 40 s by that time. Once the clocks are right, another server removes the version after 10 s.

**Cause.** A server tells a jump back from its own count since the last step (rule K3). A restarted one has counted less than the others, so it sees less of the jump. No server counts over two ticks, which bounds the shortfall at 20 minutes.
A server cannot start without a controller. So the bug needs one that answers while the calendar's step is not written, or has not arrived.

| Fix | Why it was not made |
|---|---|
| A restarted server assumes the longest count until it sees a step | For ten minutes after every restart, each new retention would last up to 20 minutes too long. |
| It refuses to set a retention until then | Every save under a default retention would fail for that long. |
| It takes its count from the cluster's time at its start | Not built. It covers this test, but not a start under a controller that has yet to hear the servers' clocks. |
| The controller hands out no earlier time until it has written the step | Not built. It looks like the right rule, but ties the timekeeper to the ledger. |

**Test.** `TestAnUnnotedJumpBackShortensNoRetentionAtARestartedServer`, which is expected to fail.
