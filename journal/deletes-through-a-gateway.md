# Deletes that a gateway lost, failed or refused

**Found by** testers (models): `sequences/02`, `gateway/05`, `gateway/01`, `versions/04`, `leads/16`.

| How it showed | Cause | Fix |
|---|---|---|
| A DeleteObjects that named a key twice reported a delete that it never made | All its entries had one write id, so the second took the first's work for its own | Each entry of a key has its own id |
| Keys that were saved meanwhile got `InternalError` inside a 200 | Their reservations had expired, and a gateway can only start a whole call again | The call also has a date. Under that, the server deletes such a key by a named conditional write, if the lineage shows that no attempt has won |
| A key that may destroy nothing got 500 for the whole call | Every refusal of a reserved delete counted as a doubt | That refusal holds for all attempts |
| A removal with its version's own ETag got 412 or 404 | Its reservation tested the condition on the head | It tests none, and the Go client names the version |

**A wrong guess.** Ids alone turned the lost delete into an `InternalError`, since a removal's round passes the reservation of its key's other delete.

**Cost.** One more round for each key that is passed. Such a key still fails if it is written again once the call is late, as it would on a server.

**Test.** `TestEveryDoorGivesAServersAnswers`.
