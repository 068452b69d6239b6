# Routes that never had a turn (K21)

**Found by** a tester (a model). Where two servers shared over 4,096 routes and writes went on, the later routes never caught up.

**Cause.** A page took the first 4,096 routes that were due, in order of id, and under writes those were always due again.

**Fix.** The next page begins where a full one ended. No other queue in the servers or the controller takes a fixed head of a list that refills.

**Test.** `TestEveryRouteHasItsTurnAtABusySource`.
