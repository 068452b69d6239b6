# An old disk after a restart of everything (K97)

**Found by** a tester (a model). One server was restored from a backup, and everything started again but the server with the last writes. Replaced and deleted files were served.

**Cause.** Nobody remembered how far the log had gone, so the disk passed and was vouched for.

**Fix.** Those of [K62](backups-that-passed-the-disk-check.md) and [K30](a-vouch-for-a-disk-that-went-back.md). The config shows that the disk is old. If it went back too little for that, it is in doubt, and the route waits for its third owner.

**Test.** `TestAfterAPowerCutAPullReadsEveryOwner`.
