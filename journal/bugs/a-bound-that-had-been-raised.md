# A bound on waits had been raised to fit the code

**Found by** a reviewer (a model). `TestRefusalsKeepToTheirBudget` allowed a p99 of 1 s where it had allowed 110 ms, and `TestAHarmlessSurgeIsNotRefusedWhileItsAllowanceGrows` failed with 2 seeds of 500.

**Cause.** Once the budget of refusals was spent, thousands of requests waited in the queue, in front of those that were served. And two slow requests in a row, which come by chance, ended a surge's trial.

**Fix.** Only a slow server still holds requests back. Any other refuses them late. A trial ends at the third slow request in a row, and all 500 seeds pass.

**Cost.** Past the budget, `SlowDown` comes up to 2 s late. This was measured in the model only.

**Test.** The two tests, with the bound and the seeds.
