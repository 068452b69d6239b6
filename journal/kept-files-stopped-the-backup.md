# Kept files stopped the backup

**Found by** a tester (a model). A bucket of 100,000 files was deleted and made again. Each daily run then stopped after 100,000 failures, and backed nothing more up.

**Cause.** The files of the earlier bucket are kept, since a restore of that bucket looks the same. Each counted as a failure, and only deleting them by hand ended that.

**Fix.** Kept files are named up to a bound and end no run. `--accept-loss` lets them go.

**Test.** `TestKeptFilesEndNoRun`, `TestABackupKeepsWhatASalvageHasLost`.
