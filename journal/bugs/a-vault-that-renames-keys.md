# A vault that changes a key's name lost the file (partly open)

**Found by** a tester (a model), 3 of 3.

**How it showed.** `rclone serve s3` stores `img//logo` as `img/logo`. Each backup copied the one, deleted the other, and succeeded. One run in 18 left a file missing.

**Cause.** The mirror took the renamed copy for a file that the source had deleted.

**Fix.** It [keeps and names a copy that its state has not written](a-state-that-went-back-too.md), so the bytes stay and later runs fail. The first run still succeeds. No fix for that was tried.

**Test.** `TestABackupSucceedsOnlyIfItsVaultKeepsEachKeysName` is expected to fail.
