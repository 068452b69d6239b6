# Kept files stopped the backup

**Found by** a tester (a model). A bucket of 100,000 files was deleted and made again. Each daily run then stopped after 100,000 failures, and backed nothing more up.

**Cause.** The files of the earlier bucket are kept, since a restore of that bucket looks the same. Each counted as a failure, and only deleting them by hand ended that.

**Fix.** Kept files are named up to a bound and end no run. `--accept-loss` lets them go. It also serves for what users delete between a restore and the next backup, which no run can tell from what was never restored. A whole bucket of those was kept in silence, and is now named too.

**Test.** `TestKeptFilesEndNoRun`, `TestABackupKeepsWhatASalvageHasLost`.
