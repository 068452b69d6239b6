# Running beside one release, and opening the data of all

## The problem

At 0.4.0, 61 conditions in 47 files asked for the cluster's format, up from 24. Of those, 48 were outside `proto/config`, and only let programs of formats 2 and 3 run beside this one.
The seeded simulator runs at the newest format, so no seed took their other branch. One known bug, a deleted file that came back, existed only in those branches.

## The options

| Option | For | Against |
|---|---|---|
| Keep them | Any release rolls out from any other | Each release multiplies the mixtures, and the write was about to be rewritten |
| Raise `format.Oldest` to 4 | One line | It also judged stamps and archives, so it would refuse the data of formats 2 and 3 |
| Let the controller climb one format at a time after a stop | Nothing new in the controller | It climbs only when every server has booted, so servers would serve at format 2, and need every condition |
| **Split `Oldest`, and jump** | No code but `Apply` meets a format below 4 | An older cluster stops once, or goes through 0.4.0 |

A controller that finds a format below `OldestPeer` raises it with its first write, before it answers anybody. That write also gives a cluster of format 1 or 2 its id, and names the control members.
It jumps to 4 and not to 5, because 0.4.0 may still run. A server may have saved a config of format 2, but it boots only under the controller's. If a controller of 0.4.0 still holds the cluster at 3, the server exits and names the step.

That deleted 294 lines of product and added 141, most of them the same lines without their condition.

## What we had guessed wrong

- **One of the 48 was about data.** A boot was "in doubt" only from format 4. Without that condition, every disk of an older program was in doubt at its first start, since none has left a proof. A cluster that was upgraded with one server dead then refused that server's routes. `TestALoneRecordFromFormat1CannotWinOnceItsBytesAreGone` showed it. The condition now asks which program made the previous boot.
- **Unit tests did run the old branches, by accident.** The front end's fake cluster was at format 0, and the controller's fake servers spoke no format. So most tests of `s3` saw 0.2.0's reservations, and no test of `control` answered a roll call. Both fakes are now current. One test had expected 400 for a reservation with a spoilt key tag, where every real cluster says 410.
- **The Go client keeps its fallbacks.** No greeting stands between it and an old cluster. Without them it would take 0.2.0's early 200 to a Complete for a success.

## What it costs

If an operator starts this program's controller while 0.3.0 and 0.4.0 are still mixed, the jump makes the processes of 0.3.0 exit. The controller cannot tell that cluster from one that was stopped in the same state. The manual's first step is to check for format 4.

## The checks

`go test -tags faults ./test -run 'Upgrade|Specimens'` builds the earlier releases from their commits.

- The specimen of format 4 was written by `f375ef6`, and the specimens of all four formats open.
- 0.4.0 is upgraded under checked load in three orders. At each stage the test adds a bucket, a quota, CORS rules, a key, a revoked key and an open upload, and checks all earlier ones through every server.
- 0.2.0 and 0.3.0 are killed under load and started with this program. The longest refusal of a key was 3.8 s and 4.2 s, on four cores of a busy AMD EPYC machine.
