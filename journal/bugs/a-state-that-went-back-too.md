# A backup whose state had gone back too deleted the last copies

**Found by** a tester (a model).

**How it showed.** Every machine went back to a snapshot, also the one with the backup's state. The next backup deleted the five newer files from the vault, put five older versions over the newer ones, and exited 0. With no state at all, it kept them.

**Cause.** The old state had a point that the cluster had too, so the run saw no rollback. It took the copies that it had no note of for those of a run that was cut short.

**Fix.** The state notes a copy's ETag and size before the copy can appear. A file of the vault that it has neither noted nor sent is not deleted, and is replaced only by a version that is at least 8 s newer. The run names it, and fails.

**Cost.** One more synced write to the state for each copy out of Baton. A copy that something else has overwritten in the vault looks the same, so it is now named, and mended only by `--accept-loss`. `TestAMirrorCopiesEveryKeyExactlyAndNoticesEveryChange` had it mended unasked, and now takes both steps. Two states that take turns on one vault can need that flag too.

**Limit.** A vault that encrypts, or makes other ETags than S3, leaves only the size by which to know a copy that was sent and not noted. A state from that very moment takes a later version of that size for its own: `TestAStateFromInsideACopyKeepsALaterVersionInAVaultThatEncrypts`.

**Tests.** `TestABackupKeepsWhatWasLostThoughItsStateWentBackToo`, `TestABackupThatWasCutShortSucceedsAtItsNextRun`, `TestABackupThatWasCutShortKnowsItsCopyInAVaultThatEncrypts`.
