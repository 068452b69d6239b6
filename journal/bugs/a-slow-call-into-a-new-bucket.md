# K107: a slow call reached another team's new bucket

**Found by** a tester (a model).

**How it showed.** A key with `--read-all --write B` overwrote and deleted files in a new bucket that had taken the name B.

**Cause.** The right to write was checked only when the request began. Later passes checked the right to read.

**Fix.** The gate checks the right that the change needs, on the bucket that it will change.

**Test.** `TestASlowCallDoesNotReachABucketThatWasMadeAgain`.
