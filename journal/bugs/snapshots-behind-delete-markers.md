# Snapshots behind delete markers

**Found by** a tester, which is a model. In a versioned SeaweedFS vault, no snapshot after the 1,002nd was listed, and `prune` destroyed the files of those that it did not see.

**Cause.** That store reads about 1,000 entries of a folder, delete markers included, and then says that the listing has ended.

**Fix.** The markers are those of removed runs, whose marks are never deleted. So the survey lists again after its last name, and after every 500 removed runs. Nothing new is stored, so existing vaults get their snapshots back, unless a prune has spoilt them.

**Cost.** Up to six more listings for a survey, three for every 500 removed runs, and in a prune one for each kept run.

**Test.** `TestASnapshotBehindManyDeleteMarkersIsKept`.
