# A revocation was confirmed after the fleet had changed behind a cut

**Found by** testers (models). Most servers were cut off. Then a replaced or drained server returned, zones changed, or servers joined and the controller changed. `baton key revoke` exited 0, and those servers went on taking the key.

**Cause.** They count "most servers" among the voters of their own config. The command guessed at that config from the present status, with one patch for each kind of change.

**Fix.** One rule replaces the guesses: the command succeeds only if those that it cannot reach are most of no electorate that they may still have.
Every member keeps the last 256 electorates, which are the voters with their zones and hosts, as it reads the ledger. A server is left out of those that ended before the newest config that it is known to have had.
The controller knows that version from reports, and the command also asks 32 servers, which outlast a change of controller. Before the history begins, any two servers may be most. One alone never takes keys.
A server that catches up while it counts now counts again by its new config, so a server that has moved on lends no weight to an old electorate.

**Rejected.** To fail whenever two servers are away is simpler, but then no revocation succeeds while a zone is down. To keep the history in the config needs a new format.

**Still open.** A drained server is taken to be gone if nothing remembers it, or if all that were left behind with it are drained too. Otherwise a cluster that had lost most of its servers could never confirm a revocation again.

**Cost.** The command can fail needlessly while two or more servers that are not drained are down: if all the others and the controller have restarted since, after 256 changes of the voters, or under an older controller. The key is revoked all the same, and a drain mends it. One server that is down is enough only [beside a drained one](a-revocation-refused-beside-a-drained-server.md) or [a displaced one](a-revocation-after-a-name-was-taken.md).
While a server is away, the command makes two more status calls, and a round of questions for each server that is away or drained. Members work out the voters of every version.
No stored format changes. The status loses `knows_servers`, a status query gains `away`, and a server's answer to `Witness` gains a version.

**Test.** `TestNoChangeOfTheFleetConfirmsARevocationThatMostServersHaveMissed`, `TestANewControllerConfirmsNoRevocationThatTheFormerMajorityHasMissed`, `TestARevocationCountsAServerThatWasDrainedBehindTheCut`, `TestElectoratesThatServersMayStillHave`.
`TestARevocationIsConfirmedWhileTooFewServersAreDownToTakeTheKey` and `TestARevocationWaitsForTheDrainOfServersThatNobodyRemembers` bound the cost. `TestNoRevocationIsConfirmedWhileServersThatWereWrittenOffTakeTheKey` shows what is left.
