# A drained server's address led to another cluster

**Found by** a tester (a model).

**How it showed.** A drained machine joined a cluster that was restored from a backup, with the same secret. A gateway and the Go client then read old files there, and their saves got 200 and never reached the real cluster. With an unrelated cluster they got 403 for good.

**Cause.** The routes of an idle bucket still named the address, and nothing in a request or an answer named the cluster. The other cluster's stamps were lower, so the routes were never renewed.

**Fix.** Routes name their cluster, every request and probe names the client's, and a server of another answers 421 before it does anything. From format 6 every server names its cluster in its answers, so an older release or another store at the address is known by its silence. The client takes such a server for one that has failed.

Two simpler rules were rejected on paper. Trusting every endpoint fails when an endpoint is the drained address. Never changing clusters would break a client whose cluster is restored at the same addresses. So a client changes once most of its endpoints name one other cluster, and no server that it knows serves the old one. [A promoted standby needs no majority](a-gateway-stayed-with-the-old-site.md).

**Cost.** One header each way. A client whose endpoints are pointed at another cluster stays with the old one while that serves. A client that starts with a wrong endpoint cannot tell.

**Test.** `TestAClientKeepsToItsClusterThoughAnotherHasItsServersAddresses`, `TestAClientFollowsItsEndpointsOnceItsClusterIsGone`.
