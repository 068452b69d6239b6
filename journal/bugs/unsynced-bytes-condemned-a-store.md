# Bytes that were never synced condemned a store

A tester, a model, found two ways in which a power cut during one sync had a server set all its records aside. With two owners hit, acknowledged files could not be read.
Both showed on ext4 with `data=writeback,nodelalloc`, where a file's length can outlive its bytes.

| Case | Cause | Fix |
|---|---|---|
| `disks/05`: a cut as an encrypted server stops | Pebble's log is off, but it writes 11 bytes there as it closes. The file's key page went with them, and a torn key counted as damage. | Nothing is written to that log, and it reads as empty whatever it holds. |
| `disks/06`: a cut as a segment begins | Any byte but zero after the new segment's header counted as a frame. | Only a frame's header under the segment's own salt, or a later segment, proves use. |

The first attempt did not create Pebble's log at all. `TestAnIndexOpensAfterAPowerCutAsItsManifestChanges` showed that Pebble then keeps the last run's manifest, which may be unsynced. So the empty file stays.

**Cost.** If an end frame and the header of the last segment both rot before a checkpoint, the store now opens as one that was rolled back, which rule 8 handles.

**Left open.** Stale blocks that hold an earlier store's segment of the very same name would still pass for use.

**Tests.** `TestUnsyncedBytesNeverCondemnAnIndex` spoils the unsynced end of each of Pebble's files at each sync, with and without encryption. `TestATornLogOfPebblesIsDiscarded` opens what 0.5.0 left.
`TestStaleBytesInANewSegmentAreNoDamage` and `TestADamagedEndFrameIsNoticed` hold both sides of the segments' rule.
The crash tests of records, pieces and key files now scramble unsynced bytes. Those of records failed without the fix, at a store's creation too.
