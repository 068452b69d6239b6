# A hedged reservation marked a file's second as shared

**Found by** a tester (a model). A file that the Go client had saved once got 412 for `If-Unmodified-Since` with its own date.

**Cause.** Each of the two reservations is announced under an id of its own, so the unused one counts as a rival write.

**Fix.** The client names its call in `Baton-Call`, and the write's id comes from that name.

**Cost.** None.

**Test.** `TestAHedgedReservationSharesNoSecond`.
