# After a return to snapshots from before the upgrade, the backup destroyed all that was newer

**Found by** a tester (a model).

**How it showed.** Every machine went back to 0.3.0's snapshots and program. The next backup deleted 10 files, replaced 10, and exited 0.

**Cause.** An older server gives no point of its history, which the mirror took for another kind of store. Points were kept by cluster id, which a snapshot of format 2 gets anew.

**Fix.** The state has one point for its source. Another id counts as a rollback. So does no point, once the source has said in `X-Baton-History-Lasts` that it has format 4. Before that, an older server may answer in a healthy upgrade.

**Cost.** A new response header. A state serves one source: with two, it keeps and names the deleted files of both.

**Test.** `TestABackupKeepsWhatTheSourceLacksOnceItHasLeftItsHistory`.
