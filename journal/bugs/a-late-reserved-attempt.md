# K57: a late reserved attempt undid a later PUT

**Found by** a tester (a model).

**How it showed.** An attempt of a call of the Go client that had already ended replaced a PUT that was acknowledged afterwards.

**Cause.** It met a promise and went through a round. Its new version then made a later write that was under way take itself for replaced.

**Fix.** Such a value carries a lineage, which sends the other write on top of it.

**Test.** `TestALateReservedAttemptHidesNoLaterWrite`.
