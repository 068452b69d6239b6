# K56: a repeated Complete brought a file back

**Found by** a tester (a model).

**How it showed.** After a server died inside a Complete, a repeat brought the deleted file back or undid a newer PUT. Its bytes were not erased meanwhile.

**Cause.** The upload stayed claimed, and nothing showed that its file had been written once.

**Fix.** The claim is ordered with the key's versions, and no attempt replaces a value from after it. The write that replaces the file has a claim that was left settled.

A reviewer (a model) found that a repeat still brought the file back if nothing settled the claim before the key's tombstone was forgotten.
So an owner keeps a tombstone while an upload to its key is claimed, and passes it on to new owners.

**Cost.** A repeat whose key has had a plain write since gets 500 or 404. Forgetting a tombstone takes one more look in the index.

**Test.** `TestARepeatedCompleteBringsNoFileBack`, `TestARepeatedCompleteBringsNoFileBackOnceItsDeleteIsOld`, `TestThePartsOfADeletedFileGoThoughItsCompleteDied`.
