# Three rollbacks that the backup did not notice

**Found by** a developer (a model), as what [an earlier fix](a-backup-after-every-disk-went-back.md) left open.

**How it showed.** Every machine went back to a snapshot, and the next backup deleted the newer files from the vault and exited 0.

**Cause.** The witness is a point of the config's history in the mirror's state. The snapshot had that very point if the config had not changed since. The state could be lost. And a config recognises only its last 16,384 versions, which a busy cluster makes in under a day.

**Fix.**

- Before it copies a file that was saved since its last mark, the mirror has the controller spend a random token. That makes a version which no earlier snapshot has. The delta is an old one, so the format stays. An older controller ignores the request.
- Unless the state made the vault's bucket or found it empty, a file with no note is kept: it is not deleted, and is replaced only by a version that is at least 8 s newer.
- A point that is too old counts as a rollback, unless the config still has its token among the last 1,024.

**Cost.** One version of the config for a run that copies anything, and about one more in 4 s while it copies files that have just been saved. A key that may read everything can cause four versions a second. A run with no state, or with a point that is too old, names files that were only deleted, until one run with `--accept-loss`.

**Limit.** The mirror goes by a file's date, with 4 s to spare, to tell whether a mark came after it. A backup whose key may not read everything makes no marks.

**Tests.** `TestABackupMarksTheHistoryBeforeItCopiesANewFile`, `TestABackupWithNoStateKeepsWhatWasLostWhenEveryDiskWentBack`, `TestAPointTellsARollbackHoweverLongAgoItWas`.
