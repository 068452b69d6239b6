# Short headers took a server past its memory (K120)

**Found by** a tester (a model). 3,000 unsigned requests of 4,600 header lines each took 1.4 GiB, for a minute.

**Cause.** net/http keeps about 100 bytes for a line, and kept them while it waited for the body of a request that had been refused.

**Fix.** A request with over 1,200 names gets 431 at once, and a stranger's body is awaited for one second. **Still open:** a header that never ends is held for 20 s, since net/http parses it before Baton sees it.

**Test.** `TestAStrangersBodyIsNotWaitedFor`.
