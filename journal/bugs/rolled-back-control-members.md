# Rolled-back control members forked the config (K42)

**Found by** the developers (models), who had admitted it in the manual. Most members came back with old disks while the servers with a newer config were down.

**Cause.** Half of the servers were enough to confirm archives that a majority had, and no archive can tell that it is old.

**Fix.** A member keeps a tip in memory, as a server does. An archive that falls short of it counts as lost, so every server must answer. After a reboot there is no tip, and all servers but one must answer: a write needs two servers with its config.

That left a version which only the silent server had. So two servers now note each version's number on disk before anybody sees it.
One of them answers, and a note beyond the best archive makes the members wait for every server.

**Still open.** If every member has synced a version and fewer than two servers note it within a second, it is shown all the same.
It forks if one server alone then takes it, that server goes down, and every member that starts has rebooted onto an old disk. No saved file rests on it.
All that those members can read is then the same as after a power cut from which one server does not return. So no rule keeps all three of these:

1. The config changes while at most one server can be reached. Without that, a fleet whose servers are lost or have moved could register no other.
2. After a power cut, the control plane begins without one dead server. Without that, no server starts until an operator comes.
3. No fork in this case.

**Cost.** If most members reboot while two or more servers are down, the control plane waits for those, or for `baton control recover --lost`. Each change of the config waits for a sync on two servers.

**Test.** `TestRolledBackMembersWaitForTheServersWithTheNewerConfig`, `TestRebootedMembersBeginWithoutOneServer`, `TestRebootedMembersKeepAVersionThatOnlyADeadServerHas`. `TestRebootedMembersKeepAVersionThatWasMadeBesideALoneServer` shows what is left.
