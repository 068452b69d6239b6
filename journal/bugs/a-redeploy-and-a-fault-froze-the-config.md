# A redeploy and one more fault froze the config

**Found by** a tester (a model).

**How it showed.** Of four servers in three zones, a redeploy had stopped one zone's only server, and another zone's only server crashed. No bucket could be made, and no key revoked.

**Cause.** A version of the config needs receipts from half of the servers, by the weight of their zones. The stopped server kept its weight.

**Fix.** From format 6, receipts from most of the servers that the redeploy has not excused are enough too. The rule for starting the control plane is the complement of that one, so it follows by itself.
The script then still got 503 for a new bucket, since no server that was up could stand in for the stopped one. The one that is down now does.

**Cost.** While a server is excused, members that all start afresh need a server of each such set too. Any one server or zone that they could do without before, they still can, unless it is most of the servers that stay.

**What is left.** The redeploy that leads to format 6 has the old rule, since a member of format 5 may return, and would start on the word of servers that had noted nothing. `TestTheConfigChangesWithOneFaultBesideTheRedeployThatUpgrades` is expected to fail.

**Turned down.** The first attempt took excused servers out of the voters. If the largest zone had then been lost, the stopped server could not have booted again, as it can now.

**Test.** `TestTheConfigChangesWithOneFaultBesideAServerThatARedeployHasStopped`, `TestBucketsAreMadeWithOneFaultBesideAServerThatARedeployHasStopped`.
