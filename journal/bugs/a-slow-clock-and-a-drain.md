# K128: a slow clock held up a drain

**Found by** a tester (a model).

**How it showed.** The drain of a server whose clock was an hour behind timed out with nothing left to move.

**Cause.** The server compared the drain's start with its own wall clock before it gave its notes away.

**Fix.** It goes by the cluster's time.

**Test.** `TestASlowClockHoldsUpNoDrain`.
