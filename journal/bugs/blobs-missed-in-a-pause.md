# K61: a holder that had missed blobs counted as a copy

**Found by** a tester (a model).

**How it showed.** `wait --until complete` returned while a server that had been paused, or that its peers could not reach, had none of 100 new blobs.

**Cause.** A holder learns what it lacks only from its peers' announcements, and a pause begins no epoch.

**Fix.** In a [roll call](a-wait-believed-a-dead-process.md) a holder reads every other member of its groups that is up, and fetches what it lacks. While it lags, it counts toward no margin.

**Cost.** One comparison for each member of each group, at each return and each wait.

**Test.** `TestCompleteWaitsForTheBlobsThatAHolderHasNotHeardOf`.
