# The Go client sent a call without its date

**Found by** a tester (a model): `calls/08`.

**How it showed.** While its gateway was stopping, a DeleteObjects that the network held back undid the caller's next save.

**Cause.** The client took any answer of `/-/ready` that had no time for that of an old cluster. A stopping gateway gave a bare 503.

**Fix.** The client sends nothing after a 5xx that has no time. A stopping gateway passes on a request that asks for the time.

**Cost.** Such calls fail while a gateway of an earlier release is stopping, if the client has no other endpoint.

**Test.** `TestTheClientSendsNoWriteForWhichItGotNoDate`. Only the script covers the gateway's part.
