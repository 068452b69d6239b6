# A revocation was confirmed while most servers took the key (partly open)

**Found by** a tester (a model). Three of five servers were cut off, and a drain of one was ordered. `baton key revoke` then succeeded, and the three went on taking the key.

**Cause.** [The command](a-revoked-key-in-a-partition.md) counted "most servers" by the newest config, and the servers by their own. A drain, its undoing, or new servers split the two counts.

**Fix.** A server that is being drained counts for as long as it holds a slot, so the order changes nothing. The command counts every server out of reach until it is drained.
The controller notes how many servers each has heard of, and the command also counts among only those.

**Still open.** A new controller takes every server to know all that joined before its term. So the command is wrong if enough servers join during the cut, and the controller then changes.
The config does not say when a server joined, or which version each has had. To assume the least instead would fail the command whenever the first two servers die together with the controller.
A fix needs that in the config, and so a new format.

**Cost.** A dead server that is being drained counts against most servers until its slots have moved. Each server in the status has one more field, `knows_servers`.

**Test.** `TestARevocationCountsTheServersAsThoseThatAreCutOffDo`. `TestANewControllerConfirmsNoRevocationThatTheFormerMajorityHasMissed` shows what is left.
