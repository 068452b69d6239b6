# Restores that refused too much

**Found by** a tester, which was a model, on real processes. Each came from an earlier fix.

| Script | How it showed, and why | Fix | Test |
|---|---|---|---|
| `copies/08` | A newer save of the same second was called older. Entries of 0.5.0 have no exact date | Only if that second had ended before the copy | `TestOtherBytesOfTheSameSecondAreOlderOnlyIfThatHadEnded` |
| `copies/05` | After a switch, an identical file was called older. A copy lacks the date at which it became current again | Go by its id and look first | The script alone |
| None | The daily backup got 409 while versions were restored | Its key may list versions, and read them by id | `TestTheDailyBackupRunsWhileVersionsAreRestored` |
| `copies/03` | A revived bucket lacked settings that had once been removed | A deletion forgets the removals of what the bucket has again | `TestARevivedBucketHasASettingThatWasRemovedAndSetAgain` |
| `copies/01` | After a switch, a restored bucket refused the other site's later snapshots as foreign | A site names the other, and the bucket's first date | The script alone |
| `copies/02` | A restore that 0.5.0 had begun never ended, for a save above a whole history | Such a key lacks nothing | `TestASaveOnAWholeHistoryLeavesNothingToRestore` |

**Cost.** A snapshot that is made during a restore has only the versions that are back, and so may have an old one as current.
