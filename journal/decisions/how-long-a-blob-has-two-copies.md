# How long a blob has two copies

**The problem.** A write is acknowledged at two copies of each blob, on servers that need not own its route. If both fail before the third has its copy, the file is lost,
though its route had no fault. `TestAFileOutlastsTwoFaultsOutsideItsRoute` shows that.

These times are simulated, and do not depend on the hardware:

    go test ./internal/server/blob/... -v -run 'ThirdCopyIsRefused|WritersLeadIsOver'

| The third copy | Before | After |
|---|---|---|
| Goes astray, or its writer dies | 0.77 s at the median, and 0.99 at most | **0.50 s**, at the median and at most |
| Fails before two are synced: its server has crashed, or is busy or full | Until the server is back, has room or is replaced: up to 10 minutes and the repair. Each writer met each fault once. | **No time**, if some group has three fit holders |
| Meets a server that has just gone silent, or that fails after the other two have answered | Until it is back or replaced | The same |

**A copy that goes astray** waited for the next tick's news, and then half a second for its writer. News now says how old each copy is, so the two waits run together.
The half second stays: at full size 1% of calls took 0.4 s, and a shorter lead would fetch those copies twice, when links are fullest.

**A copy that fails** makes the writer start again in another group, once, and only before a record names the blob. That costs the one write which finds the fault a second round of copies.
Sending the copy again would not help, since the causes last longer than a write.

## Why the last row stays

- **Waiting for three** makes every write as slow as its slowest disk, and a silent server look like a slow one until a timer ends. With a zone down no group has three holders, so two must do in the end.
- **A spare copy on a fourth server** would need readers, drops, coding and the count of faults to know of a holder that the group does not name.
- The silent server is itself a fault of the group. So in that row a file is lost only to a third fault, and writers avoid such a server once it has kept them waiting for about twice the usual time.

The test loses every third copy and every fetch for good, so only a store that acknowledges at three could pass it. It stays among the known issues.
