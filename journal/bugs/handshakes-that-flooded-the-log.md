# Failed TLS handshakes flooded the log

**Found by** a tester (a model). Any stranger could add a line with each connection.

**Cause.** net/http logs these itself, past the limits on Baton's own lines.

**Fix.** Every public port logs ten of them at once, and then one a second.

**Test.** `TestFailedHandshakesDoNotFloodTheLog`.
