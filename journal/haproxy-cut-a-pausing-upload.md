# HAProxy cut an upload that paused

**Found by** a tester (a model). An upload that paused for 55 s got 500, though a server allows 60 s. The tester also showed that a read waits 50 s for a paused server, where 0.3.0's file left it within a second.

**Cause.** `timeout server` also runs while HAProxy waits for the client's body.

**Fix.** A large upload gets 62 s. The wait for a paused server stays: HAProxy 2.6 has one timeout for an answer's first byte and for its later ones, so a short one cuts healthy downloads.

**Test.** `TestHAProxyLetsAnUploadPauseForAsLongAsAServerDoes`.
