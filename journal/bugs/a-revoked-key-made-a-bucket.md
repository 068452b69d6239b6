# K110: a revoked admin key finished a CreateBucket

**Found by** a tester (a model).

**How it showed.** A slow CreateBucket or CORS change succeeded after its key had been revoked.

**Cause.** Calls on buckets checked their key only when they began.

**Fix.** Each attempt at the controller passes the gate.

**Test.** `TestARevokedKeyFinishesNothingOnAServerThatHadNotHeard`.
