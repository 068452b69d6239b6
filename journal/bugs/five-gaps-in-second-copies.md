# Five gaps in imports, backups, the mirror and a switch

**Found by** reviews and a tester, which are models.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A former standby refused to import a key that a rollback had lost | `baton export` did not note the site's term, and older snapshots cannot. The site could not rule out that the key's bucket had been deleted, and its name reused. | The export has the term. | `TestAPromotedSiteImportsOnlyItsOwnExportsSinceThen`, `TestAFormerStandbyImportsAKeyOnlyForTheBucketThatItWasGiven` |
| A backup during a restore had only what was back, and became the latest snapshot | It took an absent file for a deleted one | Such a bucket takes no deletes, so the snapshot keeps the base's entries for what it lacks. With no base, the run fails. | `TestABackupDuringARestoreKeepsWhatHasYetToCome` |
| A comparison with a snapshot of 0.5.0 missed lost changes of tags | Its entries have no date of their last change | Other tags are older if they are the file's first, or are from 15 minutes before the snapshot | `TestAComparisonWithAnOldSnapshotNamesLostTags` |
| The mirror missed a change of tags alone | Other stores do not list tags | A run with `--delete`, as the last one has, asks for each file's | `TestTheLastRunFindsAChangeOfTagsAlone` |
| An upload that a switch had ended came back at the switch back, and used up its quota | Nothing ended a demoted site's uploads | Each worker aborts those from before the pairing | `TestAnUploadThatASwitchHasEndedIsAbortedAtTheOldSite` |

**A wrong first try.** Failing every backup during a restore broke the daily job that an earlier fix had made work.

**Two regressions,** which a tester found.

- The import also took any key that was younger than its buckets. A standby that had missed a bucket's deletion thus gave the old bucket to the key of the name's next team. That rule is gone, so another site's export is refused again. `TestAStandbyThatHasMissedABucketsDeletionGivesItToNoLaterKey`
- The backup kept the base's entry whenever a key lacked some of its history, even above a team's new save. It now does so only if the key has nothing but versions of that entry. Otherwise it copies the key, and names it as failed if it has versions. `TestABackupDuringARestoreHasTheSavesThatItsBaseLacks`

**Cost.** A backup asks once for each stripe whether its bucket is being restored. A mirror run with `--delete` takes a HEAD of every file, while the writers are stopped. So `TestARunWithNoChangeOnlyListsOnceTheFilesAreRipe` now demands no call of a run without that flag, and counts those of one with it. A worker of a former primary lists each bucket's uploads when it starts.

**Limits.** A snapshot of 0.5.0 still hides the loss of a second change of tags within its last 15 minutes. If an older snapshot is being restored on purpose, a backup meanwhile has the latest one's files.

**Left open.** A backup that has failed for want of a base is the next one's base, so that one passes. Tags whose head has lost reach the primary's row by repair, and rows give the feed no hint. No attempt was made to fix that.
