# K11: a slow PUT landed in a bucket that was made again

**Found by** a tester (a model). The bucket was deleted and created while the body was on its way.

**Cause.** The bucket was looked up by its name at the commit.

**Fix.** A request remembers the bucket that it was let in for. [The gate](a-slow-call-into-a-new-bucket.md) refuses one that has taken its name since.

**Test.** `TestASlowCallDoesNotReachABucketThatWasMadeAgain`.
