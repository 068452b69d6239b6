# Calls that a server took, and a gateway did not

**Found by** testers (models).

| How it showed | Cause | Fix |
|---|---|---|
| An upload that outlasted its presigned URL got 403 after a rival's save, a handover or a hiccup. | The gateway sent it again under the expired signature. | The reservation's answer has a sealed time at which the signature was good. It holds only for that call of that gateway, so a URL's holder gains nothing. |
| A change of tags, or of a bucket, got 503 if its body followed its header by a second. | It was dated at its header. | The gateway waits for a document before it dates the call. A dated PUT of any size has a tail. |
| A long copy got 503 if an autosave began during it. | Its reservation kept its turn only on a key that had had a conditional write. | Without versions it keeps its turn from the start. |
| So did a large PUT. | The token for its tail was refused as one that would starve. | That request says that the last byte has come. |
| A removal by id whose reservation came late got 500 if its server failed. | Every such write stayed with one server. | A removal by id takes a late reservation. |
| An upload that outlasted its URL and did succeed was dated at its start, so a rewind kept it. | Its tail's reservation was refused for the expired signature. | That request has the sealed time too. |
| A small form got 503 if its body followed its header by a second, at a server too. | Its fields and file were read before its arrival was watched. | The watch begins with the first field. |
| A copy onto itself with only `x-amz-server-side-encryption` got 400, at a server too. | That header did not count as a change. | It does. |

**A wrong try.** A tail for every dated form made a server wait for an end that it does not need.

**Cost.** A gateway can use a signature for a day, and no longer for 15 minutes. A long reserved write makes 20 queries a second while it works, and the key's first conditional save may wait for it. A call on a bucket that has a body takes one more round trip.

**Test.** `TestAGatewaySendsAnUploadAgainAfterItsSignatureHasExpired`, `TestEveryDoorGivesAServersAnswers`, `TestASwapWaitsForALongReservedCopy`, `TestARemovalWithALateReservationOutlastsItsServer`, `TestASmallFormDatesFromItsLastByte`, `TestACopyOntoItselfMayAskOnlyForEncryption`.
