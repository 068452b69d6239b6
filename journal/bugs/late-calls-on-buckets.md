# Late calls on buckets undid later ones

**Found by** two testers (models), with a relay that held a call of the Go client back past its deadline.

**How it showed.** A late PutBucketCors replaced newer rules, and a late CreateBucket brought back a deleted bucket. A late DeleteBucketCors or DeleteBucket could undo newer rules in the same way.

**Cause.** The call's date was compared only with the bucket's creation, and only at its server.

**Fix.** The date goes on to the controller. The config remembers when the last 1,024 changes of CORS rules and deletions began, and the controller refuses a call that is over 100 ms old if one of those began after it. The forgotten ones count for every bucket.

**Cost.** Up to 20 KB of config, from format 4. A slow call that races another on its bucket can get 503.

**Test.** `TestALateCallOnABucketIsRefusedIfALaterOneHasPassedIt`, `TestCORSRulesThatAreLateAtTheControllerUndoNoLaterOnes`.
