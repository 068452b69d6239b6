# Backups that passed the disk check, and were erased (K62)

**Found by** two testers (models). They restored servers from snapshots after a full stop, or while the control members restarted. Each server logged `disk_intact=true` and dropped its records, and a healthy cluster answered 404.

**Cause.** All that the disk check knew of a log after its last boot was in the memory of other processes. With that gone, the disk passed, and rule 7 dropped every route whose floor it had not finished.

**Fix.** The evidence is now in the config. An owner of a floor has synced that it finished that window, so a disk that has not is lost (`owner/forgot.go`). The controller also notes how far each log has come, every 5 s while records change (`control/reach.go`), which catches a backup that is newer than the last floor. A disk that passes with no proof keeps the records of routes that have left it until their new owners have shown up.
This covers two restored owners as well as three.

**What no system could notice.** Let every disk that has a write go back to just before it, and let every machine that has heard of it lose its memory. All that is left is then as in a run in which the write was never sent, where 404 is the right answer. Only a further durable witness of each write could tell the two apart, and that could go back as well. Here the witness would be the control plane, which writes must be able to do without. `TestBackupsFromJustBeforeAWriteAreRefusedThoughEverythingHasRestarted` is that run, and is expected to fail.

**Cost.** One small config change every 5 s under writes, and less often above 100 servers.

**Tests.** `TestBackupsFromBeforeAFloorAreKeptThoughEverythingHasRestarted`, `TestBackupsFromBeforeAWriteAreRefusedThoughEverythingHasRestarted`, `TestADiskInDoubtKeepsTheOnlyRecordsOfARouteThatHasLeftIt`.
