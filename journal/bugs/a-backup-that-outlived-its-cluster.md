# A running backup deleted the only copies once its cluster was replaced or put back

**Found by** a tester (a model).

**How it showed.** The cluster died during the daily backup, and the balancer was pointed at a new one that was being restored. The old run deleted from the vault what that lacked: 990 of 3,000 files were in neither store. A run during which every machine went back to a snapshot deleted the newer files.

**Cause.** The bucket's birth and the count of rollbacks were read once, at the run's start.

**Fix.** Between the source's answer for a file and the deletion or replacement of the vault's, the mirror asks the source again (`confirm`). It keeps and names the file unless the cluster, its history, its salvages and the bucket's birth are those of the start. A file that no run remembers is also kept while its bucket is being restored.

**Cost.** One ListBuckets for each delete or overwrite, shared by the files of a bucket that wait together. These now need the control plane. Older servers are asked nothing new.

**Test.** `TestARunningBackupKeepsWhatTheNextClusterLacks` and `TestABackupKeepsWhatTheSourceLacksOnceItHasLeftItsHistory`.
