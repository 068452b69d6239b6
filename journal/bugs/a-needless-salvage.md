# K44: a group waits for a needless salvage (open in part)

**Found by** a developer (a model), who admitted it in the manual. It followed two rebuilt indexes. It still follows a start of several holders on blank disks, and [two long crash loops](too-many-starts.md).

**Cause.** A disk's history was only in its index, so a rebuilt one passed for another disk, and the first for lost.

**Fix.** Each frame of the log has the disk's run, its head, the room that its pieces take and the length of its files. A rebuild keeps the history if the log has no gap, the files are as long, and the pieces that it finds take as much room. Garbage can hide a lack from that test. Such a lack is then as rot is: the holder compares from the start, and a member that is given up hands back what only it has.

**Cost.** Up to 36 bytes of each frame. A disk that has not been started since the upgrade still counts as lost after a rebuild.

**What is left.** Blank disks may have acknowledged blobs, and once they are taken away nothing shows that they did not. A group would have to refuse copies while it has too many faults. That was not tried: it would turn a needless salvage, which loses nothing here, into refused writes. Nor may the old disks' return heal the group. A blob that two blank disks acknowledged would then be called lost while those disks still have it.

**Tests.** `TestAGroupCompletesAfterTwoHoldersHaveRebuiltTheirIndexes`, `TestARebuiltIndexKeepsTheHistoryOfAWholeDiskOnly`. `TestAGroupCompletesOnceItsHoldersHaveLeftTheirBlankDisks` is expected to fail.
