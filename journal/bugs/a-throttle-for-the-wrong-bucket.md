# K82: one team's flood refused another's reads

**Found by** a tester (a model).

**How it showed.** The Go client itself refused calls to a quiet bucket.

**Cause.** Buckets share throttles by hash.

**Fix.** A throttle holds only the bucket that was shed.

**Cost.** Of two flooding buckets that share a throttle, only one is held back at a time.

**Test.** `TestAThrottleHoldsOnlyTheBucketThatWasShed`.
