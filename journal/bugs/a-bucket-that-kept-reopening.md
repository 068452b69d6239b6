# K92: an emptied bucket could not be deleted

**Found by** a tester (a model).

**How it showed.** With one owner down, every DeleteBucket of a large bucket that had just been emptied got 503.

**Cause.** The deleter then reads every tombstone, and the controller reopened the bucket after 3 s whether or not it was still at work.

**Fix.** From format 4 the deleter tells the controller every second that it is still listing. Other requests still wait 2 s at most.

**Beside a reader.** A second tester (a model) found that any request which had waited so long voted to keep the bucket, even a read, and the listing started again.
A read, listing or HeadBucket now runs under a closing that has no verdict, and casts no vote unless it finds a file. Finding none is right whichever verdict wins.

**Cost.** A read that does find a file in a closed bucket is made twice.

**Test.** `TestABucketThatTakesLongToListIsDeleted`, `TestABucketThatTakesLongToListIsDeletedBesideAReader`.
