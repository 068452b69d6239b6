# The Go client hedged without bound under overload

**Found by** a tester (a model).

**How it showed.** It sent two hedges for each PUT, also with `NoHedges`.

**Cause.** Hedges away from an unhealthy server were free, and overload makes all servers look unhealthy.

**Fix.** Every hedge is charged to the budget.

**Cost.** Once the budget is spent, a call leaves a paused server only when its probe has failed, after about 1 s.

**Test.** `TestNoHedgesHoldsForServersThatLookUnhealthy`.
