# A condemned bucket refuses while the control plane is down (open)

**Found by** a tester (a model). The control plane died inside a DeleteBucket, and the bucket answered 503 until it was back.

**Cause.** The owners have condemned the bucket, and only the controller deletes or reopens it.

**Fix.** None was tried.

**Test.** `TestACondemnedBucketAnswersWithoutTheControlPlane` is expected to fail.
