# A daily backup emptied the vault during a restore (K95)

**Found by** a tester (a model). The daily `rclone sync` ran against the half-restored cluster, and took the files that were yet to be restored out of the backup. The restore's check passed.

**Cause.** Nothing told a file that was deleted from one that the new cluster had never had, and the import brought the backup's key to life first.

**Fix.** The import comes last. Besides, the mirror remembers the creation date of the bucket in which it last saw each file, and deletes a copy only if that same bucket no longer has it. It empties a deleted bucket's copy only if the source has kept another bucket that it had then. This second guard needs the state's directory.

**Test.** `TestARestoreAndTheDailyBackupUndoNothing`.
