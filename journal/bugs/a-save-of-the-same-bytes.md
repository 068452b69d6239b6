# A state that went back deleted a file that had been saved again (open)

**Found by** a tester (a model), 2 of 2. A file was deleted, cluster and state were snapshotted, and the file was saved again with its old bytes. After both went back, the backup deleted the only copy.

**Cause.** The mirror writes nothing if the vault has the same bytes, so only the state knows of the later save, and [the older state](a-state-that-went-back-too.md) explains the copy. That state also passes over a bucket that it has no note of, as a lost one does.

**Fix.** None has been tried.

**Test.** `TestAStateThatWentBackKeepsAFileThatWasSavedAgainWithTheSameBytes` and `TestABackupWithNoStateNamesTheFilesOfADeletedBucket` are expected to fail.
