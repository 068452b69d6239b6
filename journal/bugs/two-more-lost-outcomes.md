# K46: two more ways to lose an outcome with no stall

**Found by** `TestWithNoStallAConditionalWriteLearnsItsOutcome`, once other changes had shifted its schedule. One conditional write in 73,000 calls ended in a 500. Nothing was answered wrongly.

**Causes,** each from a trace of the messages:

- A withdrawal overtook the query that proposed its ballot. The ballot then held the line for 250 ms, and two rounds that had waited behind it went on at once.
- A reader wrote a record back ahead of its writer's own commit, and a rival's promise followed. Owners that had accepted that very record then refused the commit, and a delete hid the outcome.

**Fix.** An owner remembers a route's last 32 withdrawals and commits, and no round waits for one of those. It also remembers the last 32 write-backs that it has accepted, and acknowledges the same record under the same window again.
That it merely holds the version is not enough: repair can bring a record after the promise.

With only the first fix, 2 of 6 schedules of that race still lost an outcome. With both, none of 8 did, in about 580,000 calls. That does not show that no third way exists.

**Cost.** Up to 1.3 KB of memory for each route that is written.

**Test.** `TestABallotWhoseWithdrawalCameFirstHoldsUpNoRound`, `TestACommitThatItsWriteBackHasOvertakenIsAcknowledged`.
