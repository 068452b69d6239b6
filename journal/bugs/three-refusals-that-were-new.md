# Three refusals that 0.5.0 did not have

**Found by** testers and reviews (models), after [the bound fell to 300 ms](a-brief-holdup-undid-a-save.md). No fix below moves that bound.

## A Complete on slow disks

**How it showed.** Without versions, a Complete got 503 beside conditional saves or changes of tags of its key.

**Cause.** The two syncs of its claim made it late. Its pulse held the key's turn only if the key had versions.

**Fix.** The pulse also holds the turn of a key that was last saved with a condition, or whose tags were changed. The Complete's round runs under that ballot. A lineage shows that the writes ahead of it have not made its file, so it needs no second claim.
If its own read of the key needs a round, the pulse gives the turn up. That read would otherwise wait for 10 s, which could also happen with versions.
At first the read began such a round too soon, if its server had yet to learn that the disks were slow. It now waits at the owners for the rival's turn to end.

Of 40 Completes in the simulator, so many were refused beside one client that writes every 100 ms:

| Sync | Beside swaps, before | After | Beside changes of tags, before | After |
|---|---|---|---|---|
| 30 ms | 17 | 0 | 0 | 0 |
| 100 ms | 23 | 0 | 13 | 0 |
| 300 ms | 39 | 0 | 40 | 0 |

**Cost.** The key's conditional writes and changes of tags wait for the Complete. A change of tags that is late by then is refused for the new file: 1 of 98 with syncs of 300 ms, and 40 of 127 if three clients keep changing them.
A Complete whose key turns contested only after its first 75 ms holds no turn, and is refused as any late write is.

**Tests.** `slowcomplete_test.go` in the simulator, and the mutants `l5-complete-*`.

## A change of tags that was cut off briefly

**Cause.** A round that has lost waits for up to twice as long as it took. After a cut of 200 ms, that wait made the call late.

**Fix.** While the call is in time, the wait starts from 1 ms. **Cost.** None was found, since rounds take turns anyway.

**Test.** `TestARetagThatIsCutOffBrieflyOutlastsASwap`.

## A long copy beside an older write that lands late

**Not fixed.** The copy is late, and finds a value that it did not see in time. That value is from a late write, which may have arrived before the copy or after the copy's client left, and nothing in it says which.
Going on top could undo a later save. Hiding beneath could let an abandoned write undo the copy. 0.5.0 told them apart by dates, which [undid saves](../decisions/late-writes-without-dates.md).

A safe fix exists, and was not built: the late value could record for how long its call had waited. That and the owner's age of the value would bound its arrival, with no clock compared. It needs a new field in records, to save one retry when two calls are both late.

**Test.** `TestALongCopyHidesBeneathNoWriteThatWasHeldUpSinceBeforeIt` is expected to fail.

## Three older bugs that were left

Each was read, and no fix was tried.

- **A retry's 412 beneath a plain save** (`TestARetriedCreateFindsItsWorkBeneathAPlainSave`). A plain save runs no round, so it cannot know which value it replaces. Rule L4 also takes a value with no lineage for a plain one. A fix would make every save a round.
- **A rival that spills unheard** (`TestARivalThatSpillsUnheardStillSharesAFilesSecond`). Owners keep the spilled keys of one second only. Any bounded number of seconds has the same gap, and a file that is marked whenever its owners have forgotten fails conditions on its own date.
- **A late call on a bucket with no rival** (`TestALateCallOnABucketWithNoRivalSucceeds`). The controller orders such calls by date. It would need the age of each bucket's last change by a monotonic clock, as owners have for keys.
