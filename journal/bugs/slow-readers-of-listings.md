# Slow readers of listings took memory without bound (K121)

**Found by** a tester (a model). 600 slow readers of large pages took a server past three times its limit.

**Cause.** A page and its XML stayed in memory while the client read, outside every budget and after its turn was given up.

**Fix.** The same as [for DeleteObjects](slow-readers-of-deletions.md).

**Test.** `TestAnOperationEndsBeforeASlowClientHasReadItsAnswer`.
