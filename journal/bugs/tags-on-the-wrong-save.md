# Tags landed on the save that overtook them, and starved long copies

**Found by** a tester (a model), who tried to break [the fix for lost tags](tags-that-no-guard-saw.md). No release had either bug.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `writes/05` | 20 of 20 saves got the tags that were meant for the file before them. | A change of tags moved on to any newer version for a second. | T1: it moves on only to a write that had its place before the change arrived. |
| `writes/03` | A copy of over 1 s always failed while its key was being retagged. | T4 refused it, and L5 held the turn only beside swaps. | L5 holds it for a retagged file too. |

**First attempt.** Ballots and lineages alone told an abandoned save from a new one only without versions. A late version now notes its place in `Began`, from format 6.

**Not used.** Succeeding beneath any save. A conditional one may have copied the old tags, and an abandoned one must not undo them.

**Cost.** One more query for each change of tags, and 503 if a conditional save or a removal overtakes it. It waits for a long copy, for up to 10 s.

**Left.** The retry of a refused change is a new call, about the new version. So it [now follows such a save by itself](tags-that-showed-and-went.md).

**Tests.** `TestASaveThatOvertakesARetagKeepsItsOwnTags`, `TestARetagHidesBeneathNoAbandonedSave`, `TestRetagsWaitForALongCopy`, and the mutants `t1-*` and `l5-no-turn-held-beside-tags`.
