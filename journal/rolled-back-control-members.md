# Rolled-back control members forked the config (K42)

**Found by** the developers (models), who had admitted it in the manual. Most members came back with old disks while the servers with a newer config were down.

**Cause.** Half of the servers were enough to confirm archives that a majority had, and no archive can tell that it is old.

**Fix.** A member keeps a tip in memory, as a server does. An archive that falls short of it counts as lost, so every server must answer. After a reboot there is no tip, and all servers but one must answer: a write needs two servers with its config.

What is left is a version that only one server had, which is down while most members reboot onto old disks. No saved file rests on it, and that server needs an empty disk.

**Cost.** If most members reboot while two or more servers are down, the control plane waits for those, or for `baton control recover --lost`.

**Test.** `TestRolledBackMembersWaitForTheServersWithTheNewerConfig`, `TestRebootedMembersBeginWithoutOneServer`. `TestRebootedMembersKeepAVersionThatOnlyADeadServerHas` shows what is left.
