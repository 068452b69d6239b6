# K92: an emptied bucket could not be deleted

**Found by** a tester (a model).

**How it showed.** With one owner down, every DeleteBucket of a large bucket that had just been emptied got 503.

**Cause.** The deleter then reads every tombstone, and the controller reopened the bucket after 3 s whether or not it was still at work.

**Fix.** From format 4 the deleter tells the controller every second that it is still listing. Other requests still wait 2 s at most.

**Still open.** A second tester (a model) found that any request which has waited so long reopens the bucket, even a read, and the listing starts again.

**Test.** `TestABucketThatTakesLongToListIsDeleted`. `TestABucketThatTakesLongToListIsDeletedBesideAReader` is expected to fail.
