# Late calls undid a part that was committing

**Found by** a tester (a model) on real processes, with a relay that only delayed.

**How it showed.** The Go client gave up on a part or an Abort, which then arrived while a later part committed. That part got 200, but the abandoned bytes counted (32 of 45), or the upload was gone (23 of 39). An abandoned Complete dropped a later part whenever it came.

**Cause.** A late call listed the committed parts, and then wrote. Each sending has a key of its own, so one that was between its query and its commit went unseen. Complete did not look at all.

**Fix.**

- A reserved part that finds no other sending commits at its reserved version, so every later sending wins. One that finds another [is still refused](the-part-that-ends-last.md).
- A part reads the upload's record again after its commit. Abort lists the parts after each round's promise, and Complete after its claim. So either the late call sees the part and is refused, or the part gets 404.
- Complete is refused if its file leaves out a part that was sent after its reservation, or after it arrived if it is late. The Go client starts again if it is still there.

**Still open.** A part with no reserved version takes a fresh one, and can pass one that is committing: a plain client's, and one that is sent only once and outlasts a window. To refuse the second kind would let frequent handovers fail a long copy for ever. A fix needs every sending to announce itself on a key that they share.

**Cost.** One more read for each part, and one more listing for a Complete that is reserved or late. A part that overlaps a Complete waits for its outcome. A handover can expire a part's reservation, as it does a file's, and the part is then sent again. A reserved part is dated by its reservation. Across moves, a slow part of the Go client took 8 to 12 s in place of 4.

**Test.** `TestALatePartUndoesNoneThatIsCommitting`, `TestAPartIsRefusedIfItsUploadEndsAsItCommits`, `TestAnAbortThatStallsAtItsCommitUndoesNoLaterPart`, `TestALateCompleteDropsNoLaterPart`, `TestAPartSucceedsIfItsFileIsMadeBeforeItsAnswer`. `TestALatePartWithNoReservedVersionUndoesNoneThatIsCommitting` is expected to fail.
