# HAProxy cut an upload that paused

**Found by** a tester (a model). An upload that paused for 55 s got 500, though a server allows 60 s. The tester also showed that a read waits 50 s for a paused server, where 0.3.0's file left it within a second.

**Cause.** `timeout server` also runs while HAProxy waits for the client's body.

**Fix.** The timeout is 62 s. The wait for a paused server has [its own fix](a-call-that-waited-behind-haproxy.md).

**Test.** `TestHAProxyLetsAnUploadPauseForAsLongAsAServerDoes`.
