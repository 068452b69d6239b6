# Intact files were called lost after a salvage from backups (K69)

**Found by** a tester (a model). Their groups had moved since the backups, and the restored servers had yet to hand the pieces back.

**Cause.** The verdict asked only the group's members.

**Fix.** It first asks every server for pieces that its slots do not call for. From format 4 on a group also remembers the members that it gave up unasked, and they must answer, or have been drained or salvaged. An audit waits while pieces are coming back.

**Cost.** A first verdict of "lost" costs a message to every server. While a server that was given up is down, its groups' lost files are `unreachable`.

**Test.** `TestNoBlobIsLostWhileAServerOutsideItsGroupMayHaveIt`, `TestTheAuditAfterASalvageCallsNoFileLostThatARestoredServerHas`.
