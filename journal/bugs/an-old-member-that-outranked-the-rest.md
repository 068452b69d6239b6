# A member with its old directory stopped a healthy control plane

**Found by** a tester (a model). Two members had recovered the config from the servers. The third returned while a server was down, and all three then waited for that server.

**Cause.** A recovery with no archive numbered its epoch 1 again, so the old promise of the third outranked it.

**Fix.** An epoch that is founded after archives were lost takes a number of at least a million times the config's version.

**Test.** `TestAMemberWithAnOldArchiveJoinsARebuiltEpoch`.
