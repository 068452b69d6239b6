# K56: a repeated Complete brought a file back

**Found by** a tester (a model).

**How it showed.** After a server died inside a Complete, a repeat brought the deleted file back or undid a newer PUT. Its bytes were not erased meanwhile.

**Cause.** The upload stayed claimed, and nothing showed that its file had been written once.

**Fix.** The claim is ordered with the key's versions, and no attempt replaces a value from after it. The write that replaces the file has a claim that was left settled.

**Still open.** If that fails too, nothing else settles the claim, and the key's tombstone is forgotten at the route's next floor. A repeat then brings the file back.
Owners would have to keep the tombstone while there is a claim. The case had been taken out of the test, and a reviewer (a model) found that it fails.

**Cost.** A repeat whose key has had a plain write since gets 500 or 404.

**Test.** `TestARepeatedCompleteBringsNoFileBack`, `TestThePartsOfADeletedFileGoThoughItsCompleteDied`. `TestARepeatedCompleteBringsNoFileBackOnceItsDeleteIsForgotten` is expected to fail.
