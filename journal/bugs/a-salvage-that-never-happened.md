# A new disk made the backup report a salvage

**Found by** a tester (a model). A server that had once been written off got a new disk. Every later backup then kept the files that users had deleted, and failed.

**Cause.** `X-Baton-Salvaged` was the sum of the versions at which such servers last lost a disk.

**Fix.** The config has the version of the salvage itself.

**Cost.** A server that was written off before format 4 still counts in the old way.

**Test.** `TestANewDiskLeavesTheMarkOfSalvagesAsItIs`.
