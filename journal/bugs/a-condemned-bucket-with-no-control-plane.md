# A condemned bucket refuses while the control plane is down (open)

**Found by** a tester (a model). The control plane died inside a DeleteBucket, and the bucket answered 503 until it was back.

**Cause.** The owners have condemned the bucket, and only the controller deletes or reopens it.

**Fix.** None is possible while the control plane alone creates and deletes buckets. The servers see the same in these three runs, in each of which the control plane then falls silent:

| The controller | The right answer to a read |
|---|---|
| never got the request, and will reopen the bucket | `NoSuchKey`: the bucket exists |
| deleted the bucket | `NoSuchBucket` |
| deleted it, and made another of that name, for `baton import` or for a server that is now out of reach | That of the new bucket |

Making the owners' verdict final would remove the first row, but not the third, which is also why a name that no bucket has gets 503 during an outage.
A write that was taken would be lost in the last two. The bucket holds no file, so no file is withheld.

**Test.** `TestACondemnedBucketAnswersWithoutTheControlPlane` is expected to fail.
