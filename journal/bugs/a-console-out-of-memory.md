# Large requests killed a console (K24)

**Found by** a tester (a model). 32 requests of 16 MB with the role `watch` ended a console that had 1 GiB.

**Cause.** Each forwarded request was bounded, and read whole before its role was checked. Nothing bounded their sum.

**Fix.** Only `operate` may send over 256 KiB, and all large requests share 16 MiB, for which one waits at most 10 s.

**Test.** `TestLargeRequestsShareOneBudget`.
