# Redeploy: stopping a server that holds pieces

Measurements are on a 32-vCPU AMD EPYC VM, shared with other work. [The manual](../../docs/operate/redeploy.md) has the steps.

**Problem.** A loan takes a server out of its routes, but blobs no longer follow routes. A blob is acknowledged by two of its group's three holders, and the server
that is about to stop may be one of them. One more lost disk would then lose an acknowledged file, at least until that server returns. The simulator shows it: its
checks take a cleared server for gone, and destroy each other server in turn.

## Options

All but the last were reasoned about, and not built.

- *Give its slots to stand-ins.* Repair then copies all that the server holds, twice for each turn.
- *Close its groups.* No holder checks that flag, so a writer with an old config goes on. Holders could check it, but with four servers every group may have the server.
- *Ask the other holders to catch up, and stop at once.* That proves the past. The next blob can again rest on the server and one other.
- *Have writers not count its acknowledgement.* It works, but every writer must get it right, where one check in the holder is enough.
- *Excuse it* (chosen, 87dea47). The server refuses copies, and the change that says so begins an epoch of each of its groups.

The excuse needs no new proof and no new message. A blob of the new epoch has two acknowledgements, and neither is the excused server's. A blob of an older epoch is shown to the
new one's comparisons, or is never acknowledged. So once the other two holders report that they have finished the epoch, they have everything. The excused server need not finish:
it may be full. Ending an excuse needs no epoch.

| Mutant | Caught by |
|---|---|
| The excuse begins no epoch | `TestRedeploys`, seed 23 |
| The excused server acknowledges, and writers choose it | `TestRedeploys`, seed 39 |
| The server stops before the others have finished | `TestARedeployWaitsForABlobsThirdCopy` |
| No group is opened without it | `TestTheStandInGroupOutlastsOneMoreFault` |

    go test -tags mutants ./internal/check/sim -run 'MutantsAreCaught/(redeploy|stops|no-stand|proof)'

## A group without the server

An excused server's groups need both other holders, so one more fault stops them. With four servers in three zones, two servers are each in every group. So the redeploy first
finds or opens one group without the batch, and keeps it open. That comes before the excuse, or a fault together with an outage of the control plane would refuse writes.
With three servers there is no such group, and no borrower, so redeploy refuses as before.

**Wrong guess:** that ordinary placement could be left to it. Placement opens a full share of groups around a server that has been down for 2 s. One redeploy of four servers
added 60 groups, and groups are never deleted. Now the stand-in group counts as enough, and `TestARedeployCopiesNoBlobHoweverLongAServerIsAway` allows two.

**Wrong guess:** that groups could be proven first and routes lent afterwards. In the gap an operator's loan took a route, its hand-back waited for the resting server, and the
redeploy never ended. Both now begin in the same step.

## What the tests found

- Holders report a group only when it changes. A delayed report of one missing piece overtook the next, and a redeploy waited on it for good. Reports now carry a serial number (3ae8f07).
- A writer learned of a fault only from its own copies. Three seconds after a server was paused, one that had written only to its own groups still sent it a blob of a large file.
  The controller's answer to each report now names the servers that are down or full.
- Three mutants of the routes' proof had been caught through lost blobs. Groups now guard those, and a hunt of four minutes caught none of the three. Scripts now check that the proof is
  waited for, which does not show that safety needs it. It still covers inline bodies that a full owner lacks; its merging of logs may be needless.

## Details that the manual leaves out

These hold at format 7, and go with [operate/redeploy.md](../../docs/operate/redeploy.md).

A batch waits while the cluster cannot spare it: during the repair of its groups, or while it may have the last copies after a salvage or a restore. If two servers have more shards of a blob than its code can lose, add servers first.

The redeploy first restarts the servers that share no group with the dead one. If that is still down then, and has been for 30 s, the controller replaces it, and the redeploy goes on.

The redeploy stops if a zone is down, or if a server dies after its restart, since the new program may be the cause. It watches the first batch for 10 s before it stops a second.
