# A salvage after a backup's listing put older versions in the vault

**Found by** a tester (a model).

**How it showed.** A backup had listed new versions when the servers were restored from backups and salvaged. It went on, replaced 567 of 600 files with older versions, and exited 0.

**Cause.** Only the listed version was compared with the note. What a later read gave was written unchecked.

**Fix.** That of [a backup that outlived its cluster](a-backup-that-outlived-its-cluster.md): once a file has been read, and before its PUT or Complete replaces the vault's, the source must show no salvage since the run began.

**Cost.** None beyond that fix's.

**Test.** `TestABackupReplacesNothingWithWhatItReadAfterASalvage`.
