# K43: a server that had turned records away counted as a copy

**Found by** an earlier developer (a model), who admitted it in the journal.

**How it showed.** `status` counted no route short while new files had two copies.

**Cause.** A server counted as catching up only until it had the bodies of the records that it held. Once its reserve was spent, it had not taken the records either.

**Fix.** A route whose entries were turned away [lags](records-missed-in-a-pause.md) until it has been read to the end with room for them.

**Test.** `TestAnOwnerThatTurnedRecordsAwayIsShortUntilItHasThem`.
