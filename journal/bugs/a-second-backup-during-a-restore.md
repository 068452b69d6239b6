# A second backup during a restore passed for whole

**Found by** a tester (a model).

**How it showed.** The last snapshot lacked a bucket that was being restored. The first backup failed, and the second exited 0 with only the files that were back. `prune` then removed the only whole snapshot. If the last snapshot had the bucket as the damage had left it, even the first backup passed.

**Cause.** A run took any stripe of the bucket in its base for proof that the base had what was yet to come. A prune knew nothing of restores.

**Fix.** Rule V6. A stripe notes the restore's mark, and whether it has all of that snapshot. A run passes only on such a base, or on the restored snapshot itself. A prune stops until a snapshot with no failure has followed the restore. It does so also if the snapshots in between are whole, since a restore can go on with no other snapshot.

**Turned down,** from reading. Carrying on the entries of the restored snapshot in place of the base's: rule V2 keeps only the base from a prune.

**Cost.** Backups fail throughout a restore from an older snapshot, another vault or a mirror. The vault grows until the restore ends, or a prune is given `--accept-loss`. A prune of 0.5.0 ignores the notes.

**Not changed.** `restore --only` marks no bucket, so the files that it has yet to write count as deleted, and are kept for `--keep` or until their break is accepted. A standby refuses backups, and has the marks once it is promoted.

**Tests.** `TestEveryBackupFailsWhileItLacksWhatHasYetToBeRestored`, `TestBackupsGoOnFromTheSnapshotThatIsBeingRestored`, `TestARestoresSourceStaysUntilItsClusterHasAWholeSnapshot`, and on processes `TestARestoreThatNeverEndsKeepsItsSnapshot`. The bucket in `TestABackupDuringARestoreKeepsWhatHasYetToCome` now has a mark, as a real one does.
