# Why the look-back pull alone is not enough

## The starting design
Routes have windows with future starts. A client sends each write to the owner of the window that its clock shows. When a window opens,
the new owner pulls the last so many seconds of writes from the old owners. A server that was down at a boundary pulls when it restarts.

## Why it loses writes
The pull is a snapshot, and nothing stops the old owner from acknowledging a write after it. No length of look-back helps, because the lost
writes come *after* the pull, not before it.

| Cause | What happens |
|---|---|
| A write in flight | It is routed just before the boundary and lands just after the pull. |
| Skew | A slow clock sends writes to the old owner for up to 2 s more. Readers with fast clocks miss them meanwhile. |
| A slow upload | It was routed seconds or minutes ago, and commits now. |
| Config churn | The pull reads the owners that the config names when it runs, which may not be those that took the writes. |
| A server that was down | It missed more than the look-back span, and never learns the rest. |
| Replication | A write on two of three old owners is missed by a pull from one. A lone copy can be read once and then vanish. |

A timing model made while designing Baton (not in this repository) put numbers on it: 10,000 handovers of one route, 5 writes a second,
30 s of look-back, no crashes. Its delays are assumptions, and the rates depend on them.

| Conditions | Handovers that lose an acknowledged write |
|---|---|
| No skew and no slow uploads | 27% |
| 2 s of skew, 2% slow uploads and config churn | 89% |
| The same, with old owners closing by their own clocks | 43% |
| The same, and the pull waits out the skew | 30% |

Each repair that trusts a clock lowers the rate and none removes it, since a server can pause between reading its clock and writing.

## What Baton keeps, and what it adds
It keeps the windows, the routing by time and the look-back. Time then decides only *when* a handover starts.

- **The pull fences.** An old owner syncs the new window's number before it answers, and redirects writes from then on. Nothing can land after the snapshot.
- **Quorums.** The pull hears from two old owners, so it meets every acknowledged write, and two fenced owners leave no quorum for a late one.
- **Fixed windows never change**, so the pull's sources are the servers that took the writes.
- **Cursors** reach back past the look-back span. With them the span adds no safety, which is why its default is only 5 s: each second of it costs
  every pull a re-read of that second's changes.
- **Requests consult both windows** until the pull ends, so nothing waits for it.

## The same, on the real code
The simulator can put the starting design back into the production code, with no fence, queries to the new window only, and a pull of a fixed
span from the previous window. It must then fail:

    go test -tags mutants ./internal/check/sim -run 'TestMutantsAreCaught/the-brief-taken-literally' -v
