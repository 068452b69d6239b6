# Late calls of the Go client undid later ones

**Found by** two testers (models), with a relay that held a call back past its deadline. A late PutBucketCors replaced newer rules, a late CreateBucket brought back a deleted bucket, and a late UploadPart replaced a later sending of its part.

**Cause.** A call on a bucket carries a date, which is compared only with the bucket's creation. An attempt at a part gives up its reservation before its body is read, so that the sending that ends last counts. [An earlier fix](a-slow-attempt-at-a-part.md) covers only a call of which another attempt has landed.

**Fix.** A part that finds other bytes sent since its reservation gets 410, so it counts only if its client is still there to send it again.
A body that cannot be resent ends with a tail, in which the client puts a reservation that it has taken after the body's last byte. A client that has given up sends none.
The calls on buckets have [their own fix](late-calls-on-buckets.md).

**Cost.** 512 bytes and one more round trip for each body that is sent only once. A rival that lands between the tail and the commit still fails such a write.

**Test.** `TestAStalledAttemptAtAPartUndoesNoLaterSending`, `TestAStalledPartThatCannotBeResentUndoesNoLaterSending`, `TestAStreamOfTheGoClientCountsAboveWhatCameWhileItWasSent`.
