# After every machine went back to a snapshot, the backup destroyed all that was newer

**Found by** a tester (a model). The control members went back with the servers, so nothing needed a salvage. The daily mirror then deleted and replaced the newer files in the vault, and succeeded.

**Cause.** A salvage was the only sign of loss. Such a cluster cannot know that it has gone back.

**Fix.** The mirror's state is the witness. It keeps the config's version and hash from its last run, and the cluster says whether those lie in its history. If not, the mirror counts that as a salvage.
It also keeps a file whose date in Baton has gone back by over 4 s.

**Cost.** Four more ListBuckets in each run.

**What was left.** A missing file was still believed if the state was lost too, if the config had not changed, or after 16,384 more versions. [A later fix](rollbacks-that-the-backup-missed.md) deals with those.

**Test.** `TestABackupKeepsWhatWasLostWhenEveryDiskWentBack`.
