# A hedged part was stored twice

**Found by** testers (models), with `sequences/10` and `calls/06`.

**How it showed.** Two attempts of a gateway or the Go client at one small part were both stored. Both counted against the quota until the upload ended, and a write that fitted got 403.

**Cause.** Each attempt had a record with a random name. It looked for a twin and then committed, so two that overlapped missed each other.

**Fix** (rule L6). The name comes from the reservation, and the record is written by a round, on condition that it is absent. The loser finds the winner as its twin.

**Not used.** A plain write under the shared name. An attempt whose body had changed could then replace a part that a Complete has named. Nor does the loser delete its own record, since a Complete lists the parts before it claims the upload.

**Cost.** One more sync of the records for each reserved part. Servers of 0.5.0 go on using random names.

**Test.** `TestTwoAttemptsAtAPartStoreItOnce`.
