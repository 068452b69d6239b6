# A daily export wiped the keys out of the backup

**Found by** a tester (a model). The daily job ran while a new cluster was being restored, and replaced `teams.json` with an export that had no keys. Another tester saw a failed export leave an empty file.

**Cause.** The shell replaced the file with whatever the command printed.

**Fix.** `export --to FILE` writes the file itself, whole or not at all. It keeps a file if the cluster has none of its keys, or with no keys none of its rules.

**Test.** `TestAnExportDuringARestoreKeepsTheBackupsTeams`.
