# A busy versioned key collapsed on slow disks

**Found by** CI, in `TestOneFaultAtABoundary`, on a machine whose servers waited 300 to 800 ms for their disks.

**How it showed.** One key got about three saves a second. They waited for up to 8 s, 32 attempts timed out, and one call failed with 503. The refusals went on after the disks had recovered.

**Causes, and their fixes** (rules V4 and V17):

| Cause | Fix |
|---|---|
| Each save took two syncs in turn, for its promise and its commit. | The commit ahead of it carries its promise. |
| A client that left after its promise made the head look contested. The next save spent two more syncs on deciding it. | An owner that has accepted the head says so, by leaving later promises out. |
| A turn is measured by past syncs, so it ran out when a disk suddenly slowed. | It begins anew once its promise is synced. |
| A renewal, every 3 s in that test, sent the whole line to the new window in random order. Those that were late were then refused. | They keep their ballots, if the owners are the same. |

The simulator has that key's load in `slowline_test.go`. These are the failed calls among about 440 saves, in ten runs of 15 s:

| Slowest sync | 0.5.0 | With [the line](a-place-in-line.md) | And the first two fixes | And the last |
|---|---|---|---|---|
| 200 ms | 29 | 0 | 0 | 0 |
| 300 ms | 189 | 68 | 12 | 2 |
| 400 ms | 240 | 110 | 29 | 28 |
| 600 ms | 298 | 170 | 137 | 106 |

**Left.** A key still cannot take more than one save in a sync, and clients time out if more keep coming. Only a head that carries several versions would end that. It needs a new format, and a leader for each key.

**A failed attempt.** A write that ended while it kept a place held up the line for a turn. It now withdraws it. Places are not kept across a move, whose new owners would hear of them in any order.

**Cost.** None in messages or formats. Owners of 0.5.0 keep their two syncs.

**Test.** `slowline_test.go`, and the mutants `v17-promise-apart`, `v17-lose-place-at-boundary` and `v4-hide-any-promise`.
