# A restore took a newer file for an older one, because it had an mtime

**Found by** a tester (a model), in [an earlier fix](a-vault-whose-bucket-dates-move.md).

**How it showed.** After a salvage, a team saved a file with `x-amz-meta-mtime`, as rclone does. The restore failed, said that the file might be older than the backup's, and advised deleting it.

**Cause.** Some stores date a copy by that header and then forget the header, so the date of a copy without one was distrusted. That included a vault that is Baton, which dates each file by its arrival.

**Fix.** The dates of a vault that says it is Baton are trusted, by a restore and by a backup.

**Cost.** None. With another store or 0.3.0 as the vault, such a file is still named, and `--accept-loss` lets it stand.

**Tests.** `TestARestoreTrustsTheDatesOfAVaultThatIsBaton`. The vault of `TestABackupWithNoStateTrustsNoDateThatAnUploaderMayHaveSet`, which plays another store, no longer says that it is Baton.
