# One member's reboot stopped the control plane while a zone was down

**Found by** a tester (a model). Two members and four of six servers were up, and there was no controller. A member's first start after 0.3.0 did the same.

**Cause.** [The guard against rolled-back members](rolled-back-control-members.md) wanted all servers but one, unless most members were up and had not rebooted.
It had to: the member that had not rebooted might have been behind, the other might have an old disk, and only the absent zone would know.

**Fix.** A version that some member has not synced is shown only once a quorum of servers has noted its number on disk.
So one member that has not rebooted is enough, beside a quorum of servers with no note beyond the best archive. Two quorums share a server.
Each zone weighs the same, so that the largest of three may be down. A tie goes to the greater number, and then to the first server.
[Hosts are weighed too](one-dead-machine-refused-every-key.md).

A tester (a model) found that the first form of this froze the config in two cases: a tie between a zone of one server and a zone of three, and servers that came back at new addresses.
A member now also asks at the address from which a server has called (`TestServersMayMoveWhileAMemberIsDown`).

Programs of 0.3.0 make and keep no notes. Until all are upgraded, the guard is therefore no stronger than theirs was.

**Cost.** While a member is down and the servers that answer are no quorum, the config does not change, and `baton status` may get no answer.
Before, it did change. One of the two must wait, since the absent member and the absent servers may be the ones to begin again, beside one old disk.

**Test.** `TestOneMemberRebootsWhileAZoneIsDown`, `TestAMemberThatWasBehindVouchesForNoOldDisk`, `TestAVersionThatAMemberLacksWaitsForAQuorumOfServers`.
