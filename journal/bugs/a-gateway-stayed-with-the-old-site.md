# A gateway stayed with the site that had been left

**Found by** a tester (a model), in the fix of [a drained server's address](a-retired-address-led-to-another-cluster.md). No release had it.

**How it showed.** After a switch or a promotion, a gateway answered 503 for good: if it listed both sites, if one of its two endpoints was down, or if its endpoints were repointed while their connections stayed open.

**Cause.** A client changed clusters only with most of its endpoints, among which it counted standbys and dead ones. And it asked them over pooled connections, which its asking kept alive.

**Fix.** A promoted standby names its old primary, and one such endpoint is enough once that primary serves nobody. The client closes each connection that it has asked over, and a standby closes each on which it refuses a client.

Counting only the endpoints that answer was rejected on paper. In a power cut, the only one may be a drained address that a drill has taken, and saves would go there.

**Cost.** A new connection to each endpoint every second while calls fail. A cluster that was restored from a backup, or a promoted standby of 0.5.0, still needs most of the endpoints.

**Test.** `TestAClientFollowsOneEndpointToItsPromotedStandbyAndToNoStranger`, `TestAClientFollowsAnEndpointThatIsRepointedBehindOpenConnections`.
