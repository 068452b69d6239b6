# A daily backup deleted what a salvage had lost

**Found by** a tester (a model). Three owners of some routes were lost and salvaged. The next backup deleted 60 files from the vault, which had the only copies.

**Cause.** The mirror believed every 404 from a bucket whose birth it knew, and a salvage keeps the birth.

**Fix.** A cluster that has been salvaged says so, with a value that changes at each salvage, in ListBuckets and in every 404. The mirror notes that value with each file. It keeps a file that is missing, or older, under another value, until `--accept-loss`. It asks for the value again at each such file, since a tester showed that a salvage can come in mid-run.

**Cost.** Files that users deleted between the last backup and a salvage are kept too.

**Test.** `TestABackupKeepsWhatASalvageHasLost`, `TestABackupKeepsAVersionThatASalvageInMidRunHasUndone`.
