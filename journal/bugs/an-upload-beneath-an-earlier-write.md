# An upload got 200 and was never stored

**Found by** testers (models): `users/01`, `versions/12`.

**How it showed.** Through the gateway, a key was deleted or saved while an upload's body was on its way. The upload ended last, got 200, and could never be read.
With versions, it was dated at its first byte, so a rewind kept it.

**Cause.** The gateway and the Go client reserved the ballot before the body, and the server committed under it however long the body took.

**Fix.** From format 6, a plain PUT or form under a shared reservation ends in a tail, as one that is sent once did. The first attempt to reach the body's end
reserves again, and all attempts send that token. A gateway that gets no token in time sends the date of the last byte.
If the reservation is older than that date, or the body went on arriving for 250 ms after it, the server reads the key. A value from in between gets the upload 410,
and its client starts again. That check needs no format, and also covers earlier clients and bytes that the network has kept.

**Rejected.** Holding the whole body before reserving does nothing for the Go client's own link, and fails an upload whose signature expires on the way.
Refusing every passed reservation turns a failover on a busy key into a 500.

**Cost.** 512 bytes for each upload. A second reservation for each whose body had not arrived before the first, which includes all with `Expect: 100-continue`.
This was not measured.

**Left.** The Go client renews no reservation that is younger than 20 ms, and a server does not look at less than 250 ms. A write that begins and ends within such a span before the last byte still wins.

**Test.** `TestEveryDoorGivesAServersAnswers`, `TestASlowUploadWithAnOldReservationIsNotPutBeneathADelete`.
