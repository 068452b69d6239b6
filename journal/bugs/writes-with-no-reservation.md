# K34: the Go client wrote with no reservation

**Found by** an earlier developer (a model), who admitted it in the manual.

**How it showed.** After a second expiry, an upload of over a minute, with no `GetBody`, and for DeleteObjects, a call could land late.

**Cause.** A shared reservation expires at a handover, so these went without one.

**Fix.** From format 4 such a write is sent once, with a reservation that outlasts handovers. Calls that take none carry the cluster's time, by which servers judge whether they are late.

**Cost.** One more round trip for DeleteObjects, Abort and calls on buckets.

**Test.** `TestAStreamOutlastsAHandover`, `TestAWriteThatTakesNoReservationIsDated`.
