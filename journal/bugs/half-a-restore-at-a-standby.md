# A promoted standby took half of a restore for the whole

**Found by** a tester (a model).

**How it showed.** The restore of a bucket without versions ends while the workers are behind, and the primary is lost. The promoted site has few of the files, and no mark. Its backup passes, `prune` removes the only whole snapshot, and a repeat of the restore only compares.

**Cause.** Workers held back the end of a restore until its files had arrived, but only for buckets with versions.

**Fix.** They do so for every restored bucket (rule S6).

**Test.** `TestTheEndOfARestoreWithoutVersionsFollowsItsFiles`.

**Cost.** After such a restore, the standby resolves nothing later until it has the files. If it is promoted meanwhile, the bucket takes no deletes until the restore has been repeated.

## Two faults of that fix

**Found by** a tester (a model).

**A mark that nothing ended.** Only the mark's own snapshot could end a restore, and `prune` may rightly have removed that before a lagging standby is promoted. The bucket then took no deletes, and every backup failed. A prune beside a running restore has always led there too. Now `--bucket` with `--accept-loss` and any other snapshot ends such a restore, if the vault shows that the mark's snapshot was pruned. It writes no file, and names those that the bucket lacks. A bucket with versions keeps its mark, since its keys may have older versions as their current ones. That is a known issue. Filling it from a later snapshot was not tried.

**A stalled standby of 0.5.0.** Its servers refuse even a worker's deletes in a marked bucket, so a bucket that the source had deleted stayed, and nothing more was resolved. Below format 6, a bucket without versions now gets no such mark, so the first bug remains until that standby is upgraded.

**Cost.** None for a running cluster.

**Tests.** `TestARestoreWhoseSnapshotHasBeenPrunedEndsAtTheOperatorsWord` and `TestAStandbyOfFormat5GetsNoMarkOnABucketWithoutVersions`. Both failed without their fixes, and both of the tester's scripts now pass.

**Left.** Another tester (a model) ended one vault's restore by naming a second vault, which had pruned a snapshot of the same name. A pruned snapshot leaves only its name, so nothing tells the two apart. `TestAnotherVaultsPrunedSnapshotEndsNoRestore` is expected to fail.
