# A restore never succeeded once the backup had copied a new bucket

**Found by** a tester (a model).

**How it showed.** After an early import, the daily backup copied a team's new bucket to the vault. Each repeat of the restore refused it, and the advice, `--accept-revival`, brought back a deleted file.

**Cause.** The restore took every bucket in the vault for one that it had to fill.

**Fix.** From its first run until one succeeds, a restore remembers the vault's buckets. It passes over a later one that the cluster had first. A run after the successful one refuses it again, so that an old state hides no loss. One that the cluster has deleted needed [a later fix](a-restore-that-met-a-deleted-bucket.md).

**Cost.** One more note in the state.

**Test.** `TestARestoreEndsThoughTheBackupHasCopiedANewBucket`.
