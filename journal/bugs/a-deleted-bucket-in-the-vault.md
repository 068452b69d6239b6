# A deleted bucket stayed in the vault, and a restore made it again

**Found by** a tester (a model), who followed the manual from end to end.

**Cause.** The mirror emptied the bucket, and never deleted it.

**Fix.** It deletes the bucket once all its files are gone. It leaves one that the source may have lost, unless the run has `--accept-loss`. A vault that refuses, because it has old versions or the key lacks the right, fails no run, and is asked again in the next.

**Cost.** Two calls for such a bucket. Its settings in the vault, such as versioning, go with it.

**Test.** `TestADeletedBucketLeavesTheVaultUnlessItMayHaveBeenLost`.
