# K19: a redeploy restarted nothing beside a rebalance, drain or repair

**Found by** a tester (a model).

**How it showed.** None of 63 servers restarted until the other work had ended.

**Cause.** Every batch waited for any server that was down, for every holder of its groups, and for all that earlier batches had to fetch. New moves kept beginning meanwhile.

**Fix.** A batch waits only for the groups that could not bear one more fault without it and their unfinished holders. Servers that nothing holds up go first.
The repair of a batch's groups begins at once. No planned move begins in them, unless a group could not spare the batch without one.
A server that is being replaced holds up only its own routes' owners and such groups. One that is down and not yet being replaced, or that this redeploy has restarted, still stops everything: the new program may be what ended it.

**Cost.** Planned moves of a batch's groups pause for that batch.

**Test.** `TestARedeployPassesAMoveThatItsBatchDoesNotNeed`, `TestNoPlannedMoveBeginsInTheGroupsOfABatch`, `TestARedeployGoesOnBesideTheRepairOfADeadServer`.
