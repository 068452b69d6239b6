# K108: a paused server committed a revoked key's uploads

**Found by** a tester (a model).

**How it showed.** A server that woke from a pause stored uploads whose key had been revoked meanwhile.

**Cause.** It checked the key by the config that it had before the pause.

**Fix.** The gate goes by a config that has been compared with other servers in the last 2 s.

**Cost.** After a pause, a write first waits for that comparison.

**Test.** `TestARevokedKeyFinishesNothingOnAServerThatHadNotHeard`.
