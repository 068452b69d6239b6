# Tags that showed and went, and changes that failed with no fault

**Found by** testers (models) and by reading the code, after [the last fix](a-row-that-outlived-its-head.md).

| How it showed | Cause | Fix |
|---|---|---|
| A reader saw an old version's tags, which went as a removal made that version current. | They came from a head that had lost, on one owner. The removal had read the other two. It read again only if a round had come between, but a row's write-back is no round. | T3: the removal always reads again in its round, and the reader confirms the head after the row. So one of them meets the other. |
| A copy of an old null version onto its key dropped a change of that version's tags. | Its condition saw only the head. | It reads the row in its round too. |
| `turns/03`: two changes of one version's tags, and one got 500. | The loser could not tell whether its rival was an abandoned call. | T2: tags say whether their round was in time. The loser then goes just before them. |
| `turns/07`: 503 beside conditional saves. | A change could not go before such a save, and was refused. | T1: it follows that save, as its retry would have. |

**Cost.** A read of an old version whose tags were ever changed takes one more query. So does the removal of a current version.

**Left.** A change that loses to a late one still gets 500 (`TestARetagHidesBeneathNoAbandonedOne`). A reader may have seen its tags, so it cannot be made again, and its rival may have been abandoned, so it cannot succeed.

**Tests.** `lostrow_test.go`, `TestACopyOfAnOldNullVersionUndoesNoChangeOfItsTags`, and the mutants `t2-*` and `t3-*`. `TestASaveThatOvertakesARetagKeepsItsOwnTags` demanded the 503, and now demands the tags.
