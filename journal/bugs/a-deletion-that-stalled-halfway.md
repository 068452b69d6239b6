# A DeleteBucket that stalled halfway undid later CORS rules

**Found by** a tester (a model), who paused the deleting server a few milliseconds into the call. Its client left, PutBucketCors got 200 elsewhere, and the bucket vanished when the server woke: 11 of 40 tries.

**Cause.** [The deletion's date](late-calls-on-buckets.md) is checked as it closes the bucket. Writes of files wait for a closed bucket, but changes of its rules did not.

**Fix.** They wait too, until the bucket is deleted or reopened. A deletion that starts again is dated again. The operator's orders on a bucket, such as a quota, still do not hold up its deletion.

**Cost.** Up to 3 s for a change of CORS rules beside a stalled deletion.

**Test.** `TestADeletionThatStallsHalfwayUndoesNoLaterCORSRules`
