# Short headers took a server past its memory (K120)

**Found by** a tester (a model). 3,000 unsigned requests of 4,600 header lines each took 1.4 GiB, for a minute.

**Cause.** net/http keeps about 100 bytes for a line, and kept them while it waited for the body of a request that had been refused.

**Fix.** A request with over 1,200 names gets 431 at once, and a stranger's body is awaited for one second. net/http parses a header before Baton sees it, so one that never ends is bounded at the socket: a connection may read 3 KiB of a header, and all together 2 MiB more. While that is used up, those that have held some for half a second are closed. 3,000 endless headers of 32 KB now take a server to 286 MiB.

**Cost.** During such a flood, a request with a larger header, or a TLS upload, waits for its turn.

**Still open.** A header with too many names is refused only once it ends, so one that never ends is held for 20 s, within the bound above. Its test was deleted with the fix, and a reviewer (a model) saw that it still shows this.
Counting lines at the socket is no fix: the socket is under TLS, and the limit is on distinct names. It would take a second parser of headers in front of net/http.

**Test.** `TestAStrangersBodyIsNotWaitedFor`, `TestEndlessHeadersShareABoundedStore`. `TestAnEndlessHeaderIsRefusedOnceItHasTooManyNames` is expected to fail.
