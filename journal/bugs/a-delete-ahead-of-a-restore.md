# A restore brought back a file that was deleted ahead of it (partly open)

**Found by** a tester (a model). Once teams had been let in, or with admin credentials, a file that was deleted before the restore reached it came back.

**Cause.** To a restore, a deleted file looks like one that it has yet to write. Only the manual's order of steps kept users away.

**Fix.** A bucket that a restore creates is marked from its birth, and refuses every delete with 409 until the mirror has written all its files and cleared the mark. So teams can be let in at once, with no option.
Once the mark is gone, a repeated restore names a missing file and does not write it. The mark is in the config, so a restore can also go on without its state.

**Cost.** No deletes in such a bucket for as long as its restore takes, and for good if that is abandoned and never ended. Each refused delete asks the control plane for its version. The mark begins with format 4.

**What is left.** `--accept-revival` fills a bucket that was in use before the restore began, as after a salvage. A file that was deleted there since the backup comes back.
No system that erases names can prevent that in general. Take a file that is in the backup. In one history it is deleted, and `erase-within` passes. In another its owners are destroyed.
Let a salvage of those owners follow in both: the disks that are left, and the backup, are then the same, and one history needs the file written while the other forbids it. So the mirror refuses both unless the operator decides.
Deletes whose tombstones are still kept could be told apart, and are not.

**Test.** `TestARestoreUndoesNoDeleteInABucketThatItHasCreated`. `TestARestoreBringsBackNoFileThatWasDeletedAheadOfIt` shows what is left, and is expected to fail.
