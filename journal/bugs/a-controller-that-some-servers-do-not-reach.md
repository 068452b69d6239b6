# A controller that half of the servers do not reach never gives way (open)

**Found by** a tester (a model). The controller alone lost its links to three of six servers. Those refused calls on buckets, and one that restarted never booted. Files were served.

**Cause.** Another member hears only the servers that the leader does not answer, and must hear more than the leader does.

**Fix.** None was tried. Giving way to any audience would pass the lead round for ever if no member reaches everybody. The members would have to measure their reach.

**Test.** `TestALeaderThatHalfOfTheServersReachGivesWay` is expected to fail.
