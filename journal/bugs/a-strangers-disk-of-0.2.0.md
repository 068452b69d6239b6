# A stranger's disk of 0.2.0 had its pieces deleted (K48)

**Found by** its authors (models), who left it among the limits. 0.2.0 wrote only the server's name on a disk, so the disk of another cluster's server of that name passed for its own, and the sweep found every blob dead.

**Cause.** Nothing on such a disk names its cluster, and only a group or an era from the future gave it away.

**Fix.** Before it labels a further disk of 0.2.0, a server asks the groups' other members about a sample of its blobs, whose ids are random. One that they have shows the disk to be this cluster's. Otherwise the server refuses it. Servers answer that question before they have booted, so all can be upgraded at once.

**Cost.** At its first start after 0.2.0, a server with several disks waits for another to answer. A disk whose sampled blobs were all deleted while it was away is refused, and must be emptied. Opening a stranger's disk still adds to its log, though no piece is touched.

**Test.** `TestAnOldDiskIsTakenOnlyIfAnotherMemberHasItsBlobs`.
