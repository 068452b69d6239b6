# A rewind guessed at a standby, after a restore of some files, and before format 6

**Found by** testers (models), and left open by [the first fix](a-rewind-across-a-hole.md). In each case the rewind exited 0.

| How it showed | Cause | Fix |
|---|---|---|
| It deleted a file that `restore --only` had put back, if the key had lost every version | Only a write that fills a bucket noted that the key's past is unknown, and only as the key's first | Every write of a restore or of a mirror's restore notes it |
| At a former standby it put back too old a version, passed over a changed key, or deleted a file | A standby dated its rows by the copies that it had made | A copy carries its original's tenure, the source's date of the key's birth, and the end of the version beneath it |
| It put back too old a version from before format 6 | It put a removal down to a rule, if a rule could explain it | It names the key |
| It deleted the files that 0.5.0 had restored | They have no tenure | In a bucket that a restore has filled, it names a key from before format 6 that has no version of that time |

**Cost.** A worker reads one more record, without its bytes, when it adds to a key that has lost a version since its last copy. More keys are named: those that were replaced before format 6, if they have lost any version since the time or are at a former standby; those that were first saved after the time and then restored; and at a standby, one whose old version was current again only between two copies.

**What nothing recorded.** 0.5.0 left no trace of a `restore --only`, nor of a version that came and went above a standby's current one. The manual says so.

**Tests.** `TestARewindDeletesNoFileThatWasRestoredFromBeforeItsTime`, `TestARewindAtAFormerStandbyKnowsWhatItsSourceKnew`, of whose 39 stories 12 went wrong before, `TestACopyIsNotCurrentWhileAVersionThatTheStandbyMissedWas` and `TestARewindSeesAHoleFromBeforeFormatSixOrBeforeAStandbysCopy`. The last had a standby's row with a false date, which no rewind can see through. It now has the rows that a standby of format 6 keeps. That hid [a bug that is still open](what-two-fixes-left.md). One case of `TestWhatIsCertainOfVersionsFromBeforeFormatSix` demanded the guess at a rule, and now demands the refusal.
