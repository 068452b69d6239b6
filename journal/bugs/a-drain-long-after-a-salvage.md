# After a salvage, drains still waited for a renewal

**Found by** a tester (a model). Drains of healthy servers under overwrites stayed at 100%.

**Cause.** [The earlier fix](a-drain-waited-for-a-renewal.md) left out salvaged groups, where a record may yet come back. A group stays marked for good.

**Fix.** The exception now goes by the server, since such a record comes back with a backup. It holds for one that a salvage has given up, and for one that has failed the disk check until all its groups have completed with it. Any other is drained as if there had been no salvage.

**Cost.** None.

**Test.** `TestADrainLongAfterASalvageWaitsForNoReleasedBlob`.
