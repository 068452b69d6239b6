# After a salvage during an upgrade, the backup deleted the lost files

**Found by** a tester (a model).

**How it showed.** With one server still on 0.3.0, daily backups deleted 9 to 30 of 160 files from the vault.

**Cause.** The backup went by the answer to a single HEAD. A server of 0.3.0 tells of no salvage, which read as if there had been none.

**Fix.** Each question about the cluster goes to one endpoint after another until an upgraded server answers, and to a lone endpoint eight times. A file is deleted only if its note agrees with that answer too.

**Still open.** If only servers of 0.3.0 answer, a lost file looks just like a deleted one. Keeping both would fail every backup of such a cluster once a file is deleted.

**Cost.** A store that is not an upgraded Baton gets each such question at least eight times. Files that are dealt with together share one.

**Test.** `TestABackupKeepsWhatASalvageHasLostThoughOldServersAnswer`. `TestABackupKeepsWhatASalvageHasLostBeforeTheUpgrade` shows what is left, and is expected to fail.
