# K56: a repeated Complete brought a file back

**Found by** a tester (a model).

**How it showed.** After a server died inside a Complete, a repeat brought the deleted file back or undid a newer PUT. Its bytes were not erased meanwhile.

**Cause.** The upload stayed claimed, and nothing showed that its file had been written once.

**Fix.** The claim is ordered with the key's versions, and no attempt replaces a value from after it. Owners keep the key's tombstone while there is a claim, and tidying settles one that was left.

**Cost.** A repeat whose key has had a plain write since gets 500 or 404.

**Test.** `TestARepeatedCompleteBringsNoFileBack`, `TestThePartsOfADeletedFileGoThoughItsCompleteDied`.
