# The control plane never began if its first member was cut off from the servers

**Found by** a tester (a model). After a restart of everything no server booted, although the other two members reached everybody.

**Cause.** Only the first member that was present ever tried to found an epoch, and it asked the servers over its own links.

**Fix.** The others ask too. One that has been able to found for 5 s for each member before it does so. Two founders cannot both succeed, since a member enters one epoch for each wait.
Servers that are still booting now count in a member's audience, so that a leader which none of them reaches gives way.

**Cost.** While members wait, each of them asks the servers.

**Test.** `TestAnotherMemberFoundsIfTheFirstReachesNoServer`.
