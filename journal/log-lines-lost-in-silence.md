# Lines of the log were lost in silence (K115)

**Found by** a tester (a model). While the reader paused, over half of 10,000 `deleted` lines vanished.

**Cause.** The queue that keeps a stuck log from stopping the server dropped lines past 4,096, and nothing counted them.

**Fix.** It keeps 65,536 lines or 16 MiB, counts the rest, and logs the count as an error once it has caught up. To lose none, deletions would have to wait for the log, or the queue would need no bound.

**Test.** `TestAStuckLogCostsOneWaitAndCountsTheLinesThatItDrops`.
