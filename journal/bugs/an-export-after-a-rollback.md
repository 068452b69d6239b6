# After a rollback, the daily export dropped the newer keys

**Found by** a tester (a model).

**How it showed.** Every machine went back to a snapshot. `export --to` replaced a file of six keys with one of a single key, and exited 0.

**Cause.** A file with the cluster's own id was replaced unchecked.

**Fix.** Every file is compared with the cluster. A key or rule that is absent and was not removed keeps the file until it is imported. A cluster that was upgraded from 0.3.0 cannot tell in this way, and needed [a later fix](rules-that-went-back-in-the-export.md).

**Cost.** Each export makes one call for 16 keys, and one for each bucket with rules.

**Test.** `TestAnExportKeepsWhatItsOwnClusterHasLost`.
