# A backup that had lost its state emptied the vault

**Found by** a developer (a model), who looked for losses that only a sentence of the manual prevented. That one said to keep the state's directory, which a disaster may take too.

**How it showed.** With an empty `--state`, `mirror --delete` deleted from the vault what a [new](a-backup-during-a-restore.md) or [salvaged](a-backup-after-a-salvage.md) cluster lacked, and copied older versions over newer ones.

**Cause.** Only the note of a file told a loss from a deletion.

**Fix.** A file with no note is kept if the source has ever been salvaged, or if the source's bucket is at least 8 s younger than the file. A salvaged source replaces it only with a version that is at least 8 s younger. Each age is by its own store's clock.

**Cost.** A HEAD before deleting a file with no note, and up to two and a ListBuckets before replacing one. After a salvage, a run with no state names files that were only deleted.

**Test.** `TestABackupThatHasLostItsStateKeepsWhatTheClusterMayHaveLost`.
