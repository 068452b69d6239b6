# K60: an owner that had missed records counted as a copy

**Found by** a tester (a model).

**How it showed.** After a pause, `status` showed no route short and `wait --until complete` returned, while the server lacked thousands of small files.

**Cause.** A pause is no boot, so no window was renewed, and no report said how far an owner trailed.

**Fix.** A server that returns gets a [roll call](a-wait-believed-a-dead-process.md) of its own, and is `lagging` until it has read a fellow owner of each route to the end.
One fellow is enough: whatever was acknowledged without this server is on both. A server also reports any route that has not been level for 20 s, as in a partition that spares the controller.

**Cost.** One scan of each peer at each return and each wait, and a walk over the assignments every 2 s.

**Test.** `TestCompleteWaitsForTheRecordsThatAnOwnerHasMissed`.
