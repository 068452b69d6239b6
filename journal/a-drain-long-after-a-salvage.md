# After a salvage, drains still wait for a renewal (open)

**Found by** a tester (a model). Drains of healthy servers under overwrites stayed at 100%.

**Cause.** [The earlier fix](a-drain-waited-for-a-renewal.md) leaves out salvaged groups, where a record may yet come back. A group stays marked for good.

**Fix.** None yet.

**Test.** `TestADrainLongAfterASalvageWaitsForNoReleasedBlob` is expected to fail.
