# A controller that no server reached never gave way (K78)

**Found by** a tester (a model). It was cut off from the servers alone, and no bucket could be made and no server could start while that lasted.

**Cause.** The controller is etcd's leader, and only the members had a say in that.

**Fix.** Each member counts the servers that have brought it a report in the last 3 s. A leader that has had fewer than another member for 6 s hands over to it.

**Test.** `TestALeaderThatNoServerReachesGivesWay`.
