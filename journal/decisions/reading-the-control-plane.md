# What a close reading of the control plane and the client found

A model that had not written them read `control`, `ledger`, `client` and `console` line by line, beside the docs. It reproduced six faults,
each with a test that failed before its fix. None is in the eight rules. Most were found by holding one sentence of the docs against the code.

| Fault | Cause | Fix |
|---|---|---|
| The Go client could make a copy twice, and the second **undid a later write** | The connection was reset after the 200 and within the body. The client counted only unanswered attempts as doubtful, so the SDK retried a write that had no reservation. | Any failure after a success is indeterminate. |
| An upload of over 15 minutes failed with 403 if it had to be sent again | Failover and the resend after an expired reservation reused the first signature. The SDK retries that code only if it sees the clocks disagree. | A signature that is 10 minutes old is renewed. |
| **The control plane did not restart** once destroyed servers outnumbered the live ones | "Half of the servers" counted every server that the config had ever had. | Silent servers whose drain has finished do not count. |
| `drain` of a borrower, or of an owner that stays, waited for the end of the loan, which can be a year | The drain's plan replaces the server 3 s before the start, so the pass that ends loans no longer saw it as an owner. But no window completes during a loan, so the floor went on naming it. | That pass also ends a loan that holds the floor at such a server. |
| A server that "may be destroyed" was given new routes | Cancelling an earlier drain of it cleared the one field that both drains share. | The field is derived from the drains that still stand. |
| `rebalance` or `split` could say "complete" when its window had only been fixed | Progress went by the floor's start. While a plan is overdue, a restart can give the route a floor that starts after it. | It also looks for the plan's window above the floor. |

The tests had covered a dead party to a loan and a drained lender, and the other two cases seemed to follow. The tests of the ledger never drained a server.

## Options that were rejected, by reasoning
- **Leaving drained servers out of a rebuild too.** After the members have lost their disks, the copy that calls a server drained may be old.
  That is rare, and `baton control recover --lost` answers it. A plain restart is common, and must need no command.
- **Leaving a stale signature to the SDK's retries.** That would not help a caller of `RoundTrip`, and would use up one of three tries.

## Timing the commands
With 40,000 buckets, `baton routes` took 1,456 to 1,703 ms, and 439 to 507 ms with `--json`, which prints more. `text/tabwriter` writes each cell
and its padding separately, and stdout has no buffer. With one it takes what the JSON does, and `usage` fell from 513 to 629 ms to under half
of that. [The past runs](../runs/runs-on-one-machine.md#how-long-the-commands-take) have the table.

## Found and left
- `baton quota BUCKET` waits for every server even when it only shows the limits, so a paused server delays it.
- `status` and the controller each count the servers of a mass outage. They differ on servers with a drain ahead, and on those that a redeploy has stopped.
