# A backup with a team's key missed a rollback (open)

**Found by** a tester (a model), 3 of 3 with aimed timing. A snapshot, a save and a backup fell between two config versions. After the rollback, the backup deleted the only copy.

**Cause.** A server ignores a mark from a key that cannot read everything, and the mirror believes that it has one.

**Fix.** None has been tried.

**Test.** `TestABackupWithATeamsKeyMarksTheHistoryOrFails` is expected to fail.
