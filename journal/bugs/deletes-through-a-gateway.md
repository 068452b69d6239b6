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

## What that left

**Found by** testers (models): `gateway/05`, `gateway/10`, `writes/06`.

| How it showed | Cause | Fix |
|---|---|---|
| A key that a quota refused gave the whole call 500. One that was saved once the call was late got `InternalError` | A server cannot know that there is no other attempt | The gateway sends [`Baton-Sole`](the-last-moments-of-an-upload.md), and gets the refusals as they are. It uses that answer unless another attempt is in doubt or has refused other keys |
| A call that named versions waited 30 s for a paused server, and got 500 | It got no reservation, and so stayed with one server | From format 6 it gets one. A removal by id needs no ballot, so the token only says which versions are delete markers |

**Rejected.** With ballots, the round that removes a key's versions together would have taken the id of another of its deletes.

**Cost.** Unless the call is quiet, its reservation reads each version.

**Test.** `TestEveryDoorGivesAServersAnswers`, `TestEveryAttemptAtADeleteObjectsWithVersionsGivesTheSameAnswer`, `TestAGatewayReportsNoRefusalOfADeleteThatAnotherAttemptMayHaveMade`.

**A regression**, which a tester (a model) found before any release had it. A gateway of 0.5.0 got such a reservation too, but sends no `Baton-Sole`, so a quota's refusal gave it 500. Now only a gateway that sends that header with its request gets the reservation.

## A change of tags refused a prompt delete

**Found by** a tester (a model): 130 of 150 calls through a gateway refused a key whose tags changed beside them. A server refused none, nor did 0.5.0.

**Cause.** A change of tags expires the key's reservation, and the server then tries under the call's date, if no attempt has won. It saw that only in an origin above the reserved ballot, and tags keep the origin.

**Fix.** An origin below that ballot, with tags from after it, shows it too. The date then judges the tags, as on a server. The tester's script now has no refusal. It costs nothing.

**Test.** `TestAGatewaysDeleteObjectsPassesAChangeOfTagsOnlyInTime`, which failed without the fix.

## A key and its null version in one call

**Found by** a tester (a model), with random sequences. At a quota of files, 7 of 20 such calls got 500 through a gateway, and none at a server. 0.5.0 failed all 20.

**Cause.** A call that names a key both with and without a version stays with one server, but the test for that left out `null`.

**Fix.** It counts `null` too. The tester's script now has no failure. Such a call fails if its server dies, as the manual already said.

**Test.** `TestADeleteObjectsOfAKeyAndItsNullVersionIsNotReserved`, which failed without the fix.
