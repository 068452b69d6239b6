# K90: multipart files that were deleted in bulk kept disks full

**Found by** a tester (a model).

**How it showed.** 30 s after one DeleteObjects had emptied a full cluster, most PUTs got 507.

**Cause.** A server tidied 16 uploads at once and skipped the rest. The pass that finds those ran once in each `grace`, however full the disks were.

**Fix.** The rest wait in a queue of 8,192. While disks are crowded, the pass runs as often as garbage is released, within its hundredth of the time.

**Cost.** None.

**Test.** `TestThePartsOfFilesThatAreDeletedInBulkAreFreedAtOnce`.
