# A new server emptied part of another cluster's disk (K65)

**Found by** a tester (a model). It started before its control members, with a second `--dir` of another cluster, and moved groups off that disk before it refused it.

**Cause.** With no controller and no records, the stranger's label vouched for itself, and the mover ran at once.

**Fix.** Such a label must have the digest of this secret, or the server refuses before it opens anything. [Nothing moves before the boot](groups-moved-before-the-boot.md).

**Cost.** A server with a new first disk, whose other disks were labelled before a rotation of the secret, exits if no control member answers.

**Test.** `TestFoldersThatNothingElseVouchesFor`.
