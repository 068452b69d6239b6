# Servers that were replaced long ago kept a cluster from starting

**Found by** a tester (a model). Two of six servers had died and been replaced. After a reboot of everything, no server started: "all servers but one must answer".

**Cause.** Members who found an epoch left out only drained servers. A replaced one is asked for no notes, so it has nothing to tell them.

**Fix.** They leave out every server that is not among `Config.Voters` and that no route or group needs.
Members who have lost the config, or whose list has changed, still wait for a replaced server: it may have come back, and have the best copy.

**Cost.** None.

**Test.** `TestRebootedMembersWaitForNoServerThatWasReplaced`.
