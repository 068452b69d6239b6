# A held-up write brought a file back after two moves

**Found by** a developer (a model), by reading, and by a tester (a model) on real processes: 18 of 18 files came back.

**How it showed.** A PUT was held up with its close hidden, and the file was deleted. The route moved twice within seconds, and the PUT then landed.

**Cause.** [A late write](a-write-that-was-held-up.md) took a key with no record for one that nobody had deleted, unless `grace` had passed. But `grace` only keeps a tombstone where it is. New owners are sent none from before the floor, so the second move leaves it behind.

**Fix.** A route remembers when its former floor began. A late write that finds no record is refused if the floor under which the owners pulled began after it arrived.
The watch of a long copy had the same mistake. It uses the same test, and looks once in each window, so the copy still succeeds.
A second tester (a model) showed that the bug stayed during an upgrade, while the field is not yet kept. The floor's own start now stands in for it.

**Cost.** One more field in a route, from format 4 on. A write to a new key that is held up across two windows gets 503, or across one until the route has completed a window under format 4.
So does a long copy whose server is too slow to look between two moves: 3 of 13 with moves 3 s apart. `TestALongCopyOutlastsTwoMovesThatItsServerMisses` shows that, and is expected to fail.

**Test.** `TestAWriteThatWasHeldUpPastTwoMovesBringsNoFileBack`, `TestALongCopyOutlastsTwoMovesWithinGraceAndUndoesNoDelete`, `TestARouteThatHasForgottenItsFormerFloorGoesByItsFloor`
