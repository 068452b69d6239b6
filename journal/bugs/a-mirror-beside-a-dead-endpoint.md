# One dead server among a store's endpoints failed the mirror

**Found by** a tester (a model).

**How it showed.** With two endpoints, the first of them dead, no run copied anything. With four, each run failed on a few files.

**Cause.** All calls shared one count of endpoints, and the SDK asks twice in each attempt. So a lone call saw only every other endpoint, and beside other calls all eight attempts could draw the dead one.

**Fix.** Each call begins at the next endpoint, and steps on by one with each of its own attempts.

**Cost.** None. A call that begins at a dead server still waits for its retry.

**Test.** `TestACallsRetriesReachEveryEndpointWhateverOtherCallsDo`.
