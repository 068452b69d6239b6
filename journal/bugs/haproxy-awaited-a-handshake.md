# HAProxy waited 2 s for a frozen server's handshake

**Found by** a tester (a model). With servers that speak TLS, reads left a paused one after 2 s, and not within the promised second.

**Cause.** A frozen server's kernel accepts the connection. The handshake then falls under `timeout connect`, and the wait for an answer has not begun.

**Fix.** That timeout is 800 ms too. Nothing has been sent by then, so writes also go elsewhere.

**Cost.** A call gets 503 if six handshakes in a row take longer.

**Test.** `TestHAProxyLeavesAFrozenServerThatSpeaksTLS`
