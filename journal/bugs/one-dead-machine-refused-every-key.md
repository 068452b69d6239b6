# One dead machine froze the config, and every team's key got 503

**Found by** a tester (a model). Three machines stood in one zone, each with a member. The one with half of the servers died.
From 16 s on, every key but the root's got 503, `baton status` hung, and no server could boot.

**Cause.** Two fixes met. [A version that a member lacks](a-reboot-while-a-zone-is-down.md) needs a quorum of servers, which weighed zones and not hosts. So the controller was stuck.
[Keys](a-revoked-key-in-a-partition.md) then need most servers, which counted heads.

**Fix.** `config.Weigh` is the one meaning of "most servers", for notes, keys and `key revoke`. Each of three or more zones weighs the same, else each of three or more hosts, else each server.
No weights let either of two hosts fail. So a version is also shown once all servers outside one host have noted it, if they are two or more.
A lone member that has not rebooted vouches only if the silent servers could not have shown a version, which keeps the two sets overlapping by definition.

The same count stopped a member's restart while the largest zone was down: "half of the servers" now goes by weight as well as by number.
`baton control recover` took a stuck leader for a sound one. It now waits until the leader has shown all that it has, and names the missing servers.

**Rejected.** A stuck controller could vouch for keys with the last version that it has shown. But another member may have shown a later one, with a revocation in it.

**Cost.** If the servers stand on only two hosts, one is down with a member, and another member reboots, the control plane waits. Before, it did so for one of the two hosts.
Two small zones or hosts that are cut off together now count as most servers, so `key revoke` fails then. One large one does not.

**Test.** `TestTheConfigChangesWithoutAMachineThatHasAMemberAndHalfOfTheServers`, `TestNoSingleFaultHoldsAVersionBack`, `TestTwoHostsOfThreeVouchHoweverLargeTheThirdIs`, `TestAMemberRestartsWhileTheLargestZoneIsDown`,
`TestRecoverNamesTheServersThatAVersionWaitsFor`, `TestTwoZonesOfThreeTakeKeysWithNoControlPlane`, `TestARevocationIsNotConfirmedWhileTwoZonesOfThreeTakeTheKey`. `TestServersThatVouchIncludeOneThatHasNotedEachVersion` guards the overlap.
