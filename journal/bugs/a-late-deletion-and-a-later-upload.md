# A late DeleteBucket destroyed a later upload

**Found by** a tester (a model), with a dated DeleteBucket that arrived after a multipart upload had begun and been sent a part.

**Cause.** As in S3, uploads do not keep a bucket from being empty. [A late deletion](late-calls-on-buckets.md) was compared only with other calls on the bucket itself.

**Fix.** If it is late when it has closed the bucket, it lists the uploads and parts too, and is refused if one dates from after its arrival.

**Cost.** That listing. A slow DeleteBucket beside a busy upload gets 503.

**Test.** `TestALateCallOnABucketIsRefusedIfALaterOneHasPassedIt`
