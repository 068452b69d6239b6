# A server that had been replaced counted against "most servers"

**Found by** a tester (a model). One of four servers had died and been replaced. With the control plane and one more server down, teams' keys got 503 though every route had two owners.

**Cause.** [The rule for keys](a-revoked-key-in-a-partition.md) counted every server that was not drained. So did the quorum that notes a version.

**Fix.** Both use `Config.Voters`, which leaves out a server that holds no slot. [So do members who found an epoch](replaced-servers-that-blocked-a-power-on.md).

**Cost.** None.

**Test.** `TestAServerThatWasReplacedDoesNotCountAmongMostServers`.
