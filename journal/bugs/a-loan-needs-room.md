# K126: a loan filled its borrowers

**Found by** a tester (a model).

**How it showed.** A move was refused for lack of room. The same as a loan was accepted with an estimate of 0 bytes, and another team's PUTs got 507.

**Cause.** Loans were taken to copy nothing. That holds only for a redeploy's: a planned borrower copies ahead like any new owner.

**Fix.** An operator's loan needs, reserves and estimates room as a move does.

**Test.** `TestALoanNeedsRoomForItsRecords`.
