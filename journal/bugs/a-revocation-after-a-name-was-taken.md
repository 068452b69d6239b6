# A revocation was confirmed after a name had been taken behind a cut

**Found by** a tester (a model). Three of five servers were cut off, and a new machine with an empty disk took the name of one. `baton key revoke` exited 0, and the three went on taking the key.

**Cause.** The verdict went by server id. The new process answered for that id, while the old one still voted at its old address.

**Fix.** An electorate now holds its voters' addresses. A voter whose address has changed since counts as cut off with the servers that are away, whatever config its successor has.

**Still open.** Displaced processes only lend weight: the command fails only if a server that is not drained is away too. Otherwise a cluster that had moved to new machines could never confirm a revocation again.
A name that is taken at the same address is not noticed, nor is one from before a member's history begins.

**Cost.** The command can fail needlessly while a server is away that may not have heard of another's change of address, if they were most together. Reconnect or drain it. No format or message changes.

**Test.** `TestARevocationCountsAProcessWhoseNameWasTakenBehindTheCut`, `TestServersThatMayGoOnTakingKeys`. `TestNoRevocationIsConfirmedWhileServersWhoseNamesWereAllTakenTakeTheKey` shows what is left.
