# Rejoin named the wrong deletes, and the mirror copied a half-restored bucket

**Found by** a tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| `rejoin` wrote `KEY?deleted` for files that were saved after the promotion | It named all that the promoted site had in a bucket that the old one had deleted | It passes over what a client has written there since |
| After a plain power cut it named no delete at all | Any doubt silenced every note | A tombstone or marker that is later than the file is evidence under any break |
| The mirror took an old version for the file, and exited 0 | It knew that its source was being restored, but held back only deletes | It fails that bucket |

**Cost.** One or two more reads for each delete. After a power cut, a delete in a bucket without versions is named only if the change logs lead to it.

**Test.** `TestTheWayBackKeepsEachKindOfStrandedChange`, `TestAfterABreakOnlyALaterTombstoneIsNamedAsADelete`, `TestOutOfBatonTheMirrorOnlyAdds`.
