# Behind HAProxy, calls waited a minute for a paused server (partly open)

**Found by** a tester (a model). A read waited for 50 s, where 0.3.0's file left the server within a second.

**Cause.** [The fix of K8](haproxy-cut-healthy-transfers.md) took away the only thing that broke requests off. HAProxy 2.6 ends all of a backend's requests on a server or none, and has one timeout for an answer's first byte and its later ones.

**Fix.** Small writes have a backend of their own, with 0.3.0's quick check, which breaks them off. For reads, `tcp-response inspect-delay` serves as a timeout for the first byte, after which HAProxy resends them.
While that delay runs, HAProxy passes a server's orderly close on to the client, and resends only after a reset. So a server's sockets are set to be reset if its process dies.

**Still open.** A large upload, a copy, or a download that has begun waits for up to 62 s. For its first second a frozen server looks like a busy one, so whatever cuts those transfers in a second brings K8 back.

**Cost.** The file lists the servers twice. A healthy read that takes over 800 ms to begin is sent twice. A server that is too busy to answer two checks of 350 ms loses its small writes, which SDKs send again.

**Test.** `TestHAProxyLeavesAFrozenServer` has its limit of 5 s again. `TestHAProxySendsAReadElsewhereIfItsServerFreezes`, `TestHAProxyBreaksOffASmallWriteIfItsServerFreezes`, `TestHAProxyCutsNoDownloadFromABusyServer`, `TestAServerThatDiesResetsItsConnections`. `TestHAProxyBreaksOffALargeUploadIfItsServerFreezes` is expected to fail.
