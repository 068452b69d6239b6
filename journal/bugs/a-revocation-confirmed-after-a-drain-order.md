# A revocation was confirmed while most servers took the key

**Found by** a tester (a model). Three of five servers were cut off, and a drain of one was ordered. `baton key revoke` then succeeded, and the three went on taking the key.

**Cause.** [The command](a-revoked-key-in-a-partition.md) counted "most servers" by the newest config, and the servers by their own. A drain, its undoing, or new servers split the two counts.

**Fix.** A server that is being drained counts for as long as it holds a slot, so the order changes nothing. The command counts every server out of reach until it is drained.
Other changes to the fleet need [the history of the voters](revocations-and-earlier-electorates.md).

**Cost.** A dead server that is being drained counts against most servers until its slots have moved.

**Test.** `TestARevocationCountsTheServersAsThoseThatAreCutOffDo`.
