# A test of erasing failed now and then

**Found by** a developer (a model). `TestWhatIsDroppedLeavesTheFiles/seed=5` failed about one run in ten on busy cores.

**Cause.** The power went just after a pass, before Pebble had unlinked the tables that the pass replaced. A start [puts off such unlinking](../decisions/damaged-stores.md) until its first flush. That comes within 30 s, but the test sets it to an hour, beside a deadline of 8 s.

**Fix.** At first the test flushed the index after such a start, which hid that a short `erase-within` was missed. Now the store lets the index unlink those tables as soon as it has opened, and the test has no flush.

**Cost.** None.

**Test.** `TestATableThatACrashHasLeftIsErased`, and the test above as it was.
