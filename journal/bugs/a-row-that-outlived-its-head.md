# A lost head's row undid acknowledged tags

**Found by** a tester (a model). `record/01` still showed now and then after [its first fix](tags-that-no-guard-saw.md), only on noncurrent versions.

**How it showed.** A change of tags that was abandoned at a paused server undid a later one that had got 200.

**Cause.** A head carries the row with the new tags, under the head's own ballot. The later call's head reached one owner. The abandoned call then got a higher promise from the other two, and its head reached one of them. A third round made the first head win, with its row as it was. Repair then spread the loser's higher row.

**Fix** (rule T3). A call succeeds only by a head that wins under its own ballot. Every rival that did not see that head has a lower one. After any other win, the call reads the row and carries it again. If it finds other tags there, it succeeds if their head was made after its own had won, and otherwise gets 500.

**Not used.** One ballot for the row, announced in time. That would refuse every late call whose version is replaced under it.

**The same cause in B25.** A reader saw the tags of a lost head's row. A removal that had read that row earlier then made the version current with its old tags. A removal now reads its heir again in its round, if the head's ballot has changed.

**Then.** That was [not enough](tags-that-showed-and-went.md).

**Cost.** One more round for a change that has met a rival. A tester (a model) got 500s with no fault, in `turns/03`, where 0.5.0 gave none. Sparing the calls that have won left 11 in 4,572, so those are probably calls whose heads have lost (`TestARetagThatLosesToAnotherLearnsItsOutcome`). Such a call's row may have been read, so it must not be made again. Nor may it succeed unseen, since its rival may be an abandoned call.

**Test.** `TestAHeadThatHasLostUndoesNoTagsByItsRow`, `TestARemovalKeepsTheTagsThatALostHeadHasShown`, `TestARetagThatItsRivalHelpsToWinSucceeds`, and the mutant `t3-trust-any-win`.
