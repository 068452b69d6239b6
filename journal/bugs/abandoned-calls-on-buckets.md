# K58: abandoned calls on buckets still ran

**Found by** a tester (a model).

**How it showed.** A DeleteBucket, CreateBucket, CORS change or Abort whose client had gone ran later, and undid newer work.

**Cause.** Only writes of files looked at their connection.

**Fix.** Every change passes one gate just before it commits, which also refuses a bucket that was made after the call arrived.

**Test.** `TestNoCallWhoseClientHasGoneChangesAnything`.
