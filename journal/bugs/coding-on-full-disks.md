# K18: disks that filled early were never coded

**Found by** a tester (a model).

**How it showed.** A burst filled the disks before its files were due. Nothing was ever coded, and the backlog showed 85 MiB of 517.

**Cause.** Groups were widened only onto servers with room, a coder stopped at any full holder, and a full disk refused shards. The backlog assumed an even rate up to the present, and was not reported again as time passed.

**Fix.** While a zone is nine tenths full, its groups widen at once and copies are due after 2 s. Widening counts the room that the copies will give back. A coder's shards may take a quarter of the reserve. Among full holders a server codes one blob at a time and asks them all first, so that half-coded blobs cannot fill that room. The backlog goes by the oldest and the newest copy, and is reported when it changes.

**Cost.** A nearly full cluster also codes the files that are about to be overwritten. The backlog is still an estimate while copies keep coming at an uneven rate.

**Test.** `TestDisksThatFillBeforeTheirFilesAreDueAreCoded` and `TestAllOfABurstIsReportedAsDueOnceItIs`.
