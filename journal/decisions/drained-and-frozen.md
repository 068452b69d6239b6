# A drain that ended twice, and an order that failed and took effect

## Drained

**Problem.** A drain's plan showed as complete, and a moment later its server showed as draining. That could fail `TestTheConsolesPlansAndOutages`.

**Wrong guess:** that the plan and the server went by two rules. Within one status they agreed. Both were true, then false, then true again.
A server's pieces become strays only when their group leaves it. So for up to 250 ms after its last group left, its last heartbeat showed none, and it passed for drained.
A new controller, which has no heartbeats, did the same. `baton drain` was right, because the command called the roll a second time by itself.

**Rule.** The controller calls the roll on a leaving server as soon as nothing names it. The server is drained only once it has answered, under a config at least that new, with no notes and no strays, or is down.
`Term.Leftovers` is that rule, and the server's state, the plan's and the command all use it. The command's second call is deleted.

**Rejected.** A new field "I hold nothing" in the report: servers of 0.4.0 do not send it. A call at the first `status` that finds the server vacant: a single `status` hours later would show it as draining.

**Cost.** A server shows as drained about 0.3 s later. After a change of controller it shows as draining until it has reported, or has been silent for 1.5 s.

## Frozen

**Problem.** A version is in etcd before servers are asked for receipts. With most of them down it waits there, and the ledger refuses every later one. So the first order failed, and took effect hours later. `status` said nothing, and advised a drain.

| Option | Verdict |
|---|---|
| Refuse orders while most servers send no heartbeats | Wrong. Servers that are starting give receipts and no heartbeats, and a salvage after `recover --lost` must pass. |
| Withdraw the version | Unsafe. Some servers have noted it, and another member may yet collect the rest. |
| Ask for receipts before each write as well as after | Doubles the cost of every change, and leaves the same gap between the two. |
| When a server goes down and most are silent, first write an empty change | Chosen. The empty change is what waits. The ledger's own refusal is then the truth for orders and for `status`. |

An order in the 1.5 s before the silence is noticed can still be the one that waits. No protocol avoids that, so it is reported as in doubt.
So is now any order that fails after an attempt whose outcome is unknown. Before, one that ended in "no controller" was not.

**Cost.** Up to two empty versions for each such outage.

**Tests.** `TestNoReportFromBeforeItsLastGroupLeftShowsAServerAsDrained`, `TestAnOrderIsRefusedWithoutEffectWhileMostServersAreDown`, `TestAnOrderThatMayHaveBeenRecordedIsReportedAsInDoubt` failed before.
`TestOnlyTheLedgerDecidesThatTheConfigIsFrozen` guards against the first option, and `TestNoOrderWaitsInAFrozenConfig` runs on real processes.
