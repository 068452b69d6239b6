# Behind HAProxy, calls waited a minute for a paused server (partly open)

**Found by** a tester (a model). A read waited for 50 s, where 0.3.0's file left the server within a second.

**Cause.** [The fix of K8](haproxy-cut-healthy-transfers.md) took away the only thing that broke requests off. HAProxy 2.6 ends all of a backend's requests on a server or none, and has one timeout for an answer's first byte and its later ones.

**Fix.** For reads, a rule of `tcp-response content` serves as a timeout for the first byte, after which HAProxy resends them.
Its first form [lost reads at an orderly close](haproxy-passed-on-a-close.md), and [could leave one on a frozen server](a-read-resent-to-a-frozen-server.md). A server's sockets are also set to be reset if its process dies.

**Tried and undone.** At 4f72bda small writes had a backend of their own, with 0.3.0's quick check, which broke them off. A second tester (a model) showed that this brought K8 back.
After a stall of one second, `aws s3 sync` skipped files and exited 0, in 1 of 15 stalls. With TLS servers under load and no fault, up to 29% of small writes were cut. Both are worse than the wait.

**Still open.** A write of any size, or a download that has begun, waits for up to 62 s. In a storm, a write also waited out the 12 s for which its server was cut off.

**Cost.** A healthy read that takes over 800 ms to begin is sent twice.

**Test.** `TestHAProxySendsAReadElsewhereIfItsServerFreezes`, `TestHAProxyCutsNoDownloadFromABusyServer`, `TestAServerThatDiesResetsItsConnections`. `TestHAProxyLeavesAFrozenServerAndKeepsItsRequests` holds that no write is broken off. `TestHAProxyBreaksOffAWriteIfItsServerFreezes` and `TestNoCallBehindHAProxyWaitsForAFrozenServer`, which holds a storm's writes to 5 s, are expected to fail.
