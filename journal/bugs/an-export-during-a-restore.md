# A daily export wiped the keys out of the backup

**Found by** a tester (a model). The daily job ran while a new cluster was being restored, and replaced `teams.json` with an export that had no keys. Another tester saw a failed export leave an empty file.

**Cause.** The shell replaced the file with whatever the command printed.

**Fix.** `export --to FILE` writes the file itself, whole or not at all. It keeps another cluster's file if this one has none of its keys, or with no keys none of its rules. A first version went by the keys alone, and a tester showed that it stopped for good once all were replaced.

**Test.** `TestAnExportDuringARestoreKeepsTheBackupsTeams`.
