# The daily export dropped the keys that an interrupted import had not reached

**Found by** a tester (a model).

**How it showed.** An import was killed among its keys. `export --to` exited 0, and the file's 201 keys became 128.

**Cause.** One key in common counted as proof that the file had been imported.

**Fix.** Before it replaces another cluster's file, the export asks the controller whether each of its keys, quotas and CORS rules is there, or is known to have been removed.

**Cost.** A new command, `import lacks`. An older controller refuses it, and the file is kept.

**Test.** `TestAnExportAfterHalfAnImportKeepsTheBackupsTeams`.
