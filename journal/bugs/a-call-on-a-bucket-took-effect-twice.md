# A call on a bucket took effect twice

**Found by** a tester (a model): `gateway/06`.

**How it showed.** A gateway's second attempt brought back a public policy or a deleted bucket, or deleted a bucket that had been made anew.

**Cause.** The attempts shared only a date, which the controller ignores for a call's first 100 ms. Each server made up its own token.

**Fix.** The server that confirms the signature names the call, and every attempt carries that name in `Baton-Call`. The controller's token comes from the name.
A deletion has no token, so the name also has the id of the newest bucket, and the deletion spares any newer one.

**Rejected.** Ordering every attempt by its date would refuse a client's own next call, whenever two clocks differ by more than a round trip.

**Cost.** A DeleteBucket through a gateway asks the bucket's owners once more. Gateways and servers of 0.5.0 ignore the name, so both must be upgraded.

**Test.** `TestASecondAttemptAtACallOnABucketUndoesNothing`.
