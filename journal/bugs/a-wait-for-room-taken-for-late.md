# A replacement that waited for room was taken for late (open in part)

**Found by** a tester (a model).

**How it showed.** Eight clients replaced 20 files in a bucket at 60% of its quota, while another added and deleted one. With no fault, 2 to 4 replacements in 100 got 503.

**Cause.** The wait for room made a write [late](a-write-that-was-held-up.md). A late write succeeds if it can be put just before a concurrent one. But it first looked at its key after the wait, so nothing proved that a save during the wait was concurrent.

**Fix.** A write that has to wait for room watches its key, as a long copy does. Under that load 0 of 3,506 replacements were refused, where 70 of 3,727 had been.

**Cost.** One more query for a write that waits. The waits are no shorter: the longest took 2 s.

**Still open.** A save can pass the write during its first try at a claim, before the watch begins. To watch from the start would cost every write that makes a claim a round trip, and was not done.

**Test.** `TestAReplacementThatWaitsForRoomOutlastsALaterSave`. `TestAReplacementOutlastsASaveDuringItsFirstClaim` is expected to fail.
