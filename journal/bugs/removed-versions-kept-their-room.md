# Removed versions kept full disks full

**Found by** a tester (a model), with `versions/10`.

**How it showed.** Ten files of 1 MB that were overwritten in a suspended bucket filled every disk. An emptied bucket freed nothing for an hour.

**Cause.** A row's tombstone frees the blobs of the row that it replaces. A version that goes while it is current has no row, so its blobs waited for the sweep's test, which needs a later floor.

**Fix** (rule V10). The note of a displaced head names its version's id. Its server takes its own tombstone for that id as proof, since only a decided removal makes one. Notes of 0.5.0 have the head's origin, which is mostly the same.

**Left.** The blobs of a write that has lost, and notes whose route has moved away, still wait for the sweep.

**Cost.** One local read for each note.

**Test.** `TestAVersionThatGoesWhileItIsCurrentFreesItsBytes`.
