# After a rollback, a backup replaced a version that its note did not tell of

**Found by** a tester (a model).

**How it showed.** A backup was interrupted, and the cluster went back to snapshots. The next run replaced the newest version of 13 files with an older one. So did a run after the rollback had brought back an earlier bucket of the same name.

**Cause.** A copy is written before its note, and a note vouched for the vault's file without matching it. The check for an older version was skipped if the bucket's birth differed.

**Fix.** After a salvage or rollback, a note that does not match the vault's file counts as none. An older version is never copied from another bucket of the name.

**Cost.** After such an event, a file that was changed in the vault by hand is kept and named.

**Test.** `TestABackupKeepsALaterVersionThanItsNoteOrTheSourceHas`.
