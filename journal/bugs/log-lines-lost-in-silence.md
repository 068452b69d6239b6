# Lines of the log were lost in silence (K115)

**Found by** a tester (a model). While the reader paused, over half of 10,000 `deleted` lines vanished.

**Cause.** The queue that keeps a stuck log from stopping the server dropped lines past 4,096, and nothing counted them.

**Fix.** It keeps 65,536 lines or 16 MiB, counts the rest, and logs the count as an error once it has caught up. While the queue is half full, deletions are refused with `SlowDown` before they change anything. The other half is for those under way.

**Cost.** A server whose log has been stuck for 32,768 lines deletes nothing. Lines that wait in memory still die with the server.

**Test.** `TestAStuckLogCostsOneWaitAndCountsTheLinesThatItDrops` and `TestNothingIsDeletedWhileItsLineMightBeDropped`.
