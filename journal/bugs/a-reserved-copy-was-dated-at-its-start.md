# A reserved copy was dated at its start

**Found by** testers (models), the first from reading.

| How it showed | Cause | Fix |
|---|---|---|
| Through a gateway or the Go client, a long copy had the date of its first moment. So had an upload that its gateway had held up. A rewind to a time in between kept it, though readers had got the old file then. | It was committed under its reserved ballot, which is its date. | If the reservation is over 250 ms old and no other write has come, the write takes a new ballot by a round. That replaces only what the reservation allows, as when a promise has passed it. |
| Through a gateway, an Abort got 500 if its first server died before it answered. | The second attempt found no upload, and could not tell who had ended it. | All attempts end the upload under one id, which comes from the call's name. One that finds that id in the tombstone succeeds. |
| A copy onto itself whose answer was lost had no `x-amz-copy-source-version-id`. | The second attempt finds the copy in the source's place. | The reservation's answer names the version, and the client adds that. |

**Turned down,** from reading. Keeping the ballot and changing only the date would let a slow write with a higher ballot take the key's date back. A new ballot for every old reservation would cost an overloaded server a further sync, and end the reservations behind it in a line.

**Cost.** A query and a round for such a copy. If a conditional save is waiting for it, it keeps its ballot and date, as a copy that holds its key at a server does. Without versions its value has a lineage, so a gateway sends that key's large writes to one server for the next minute.

**Tests.** `TestALongReservedCopyIsDatedAtItsEnd`, `TestACopyOrAHeldUpUploadIsNotDatedByItsReservation`, `TestEveryAttemptAtAnAbortSucceedsAndNoOtherCall` and `TestACopyOntoItselfNamesItsSourcesVersionThoughAnAnswerIsLost`. In the seeds, half of all reserved attempts may take a new ballot.
