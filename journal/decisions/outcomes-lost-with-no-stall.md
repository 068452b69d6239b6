# Conditional writes that lost their outcome with no stall

## The problem
The docs say that a conditional write ends in a 500 only after a stall of 250 ms. One case in each of three runs of the fault matrix had such a 500 after 55 to 163 ms, about once in 40,000 swaps.
No answer was wrong. Real processes were too slow a way to study it, and we first blamed [the client's hedges](failing-over-every-write.md).

## Finding it
The simulator's seeds never showed it, because they excuse an indeterminate write: they always have faults. So we wrote a race with none. Four clients swap and delete one key,
windows are renewed every 3 s, and a quarter of the messages are up to 15 ms late. That gave 115 lost outcomes in 240,000 swaps, in under a minute. We tagged each with the error of its commit.

| The commit had ended with | Count | Cause |
|---|---|---|
| A higher promise on two owners | 101 | A promise needs two owners, and only those two know whose turn it is. A rival's promise landed on the third at once. Repair then copied it to another owner, ahead of the first write's commit. |
| A redirect | 14 | The write began a new round in the new window. That round waited its turn behind a plain delete, which names no predecessor. |

We had four guesses on paper, all about withdrawn turns and long waits. None was either of these. The first cause is inferred from the rate and from what cured it; we did not trace a case.

## Options
- **Plain writes carry the lineage that they saw.** It needs a mark for the gap between their query and their commit, and still misses a plain write that slips in during the promise's sync. Not built.
- **An owner ignores a promise that only repair brought it.** Safety would then rest on memory. Not built.
- **Ask all three owners for promises.** A third sync for each write, and two rounds can still arrive in different orders. Not built.
- **Take the turn before asking for any promise.** A round announces its ballot to two owners and waits there, with no sync. Any two rounds meet on one owner, so one at a time goes on. Built.
  It replaces the owner's "turn back a round that has waited": the coordinator now sees for itself that a rival came between. It costs a winning write one more round trip.
- **Keep the ballot across a redirect,** as a plain write keeps its version. The query under the new window shows any higher promise of the old one. If there is none, no round can have replaced
  the value that the write saw, so the write may take its place just before whatever plain write has won. Built.

## Results
`go test ./internal/check/sim -run WithNoStall -v`, in simulated time. These rows are of 40 minutes, with the route moving every 5 s and files of 100 bytes.

| | Swaps | Lost outcomes |
|---|---|---|
| Only keeping the ballot | 143,000 | 20 |
| Only taking the turn first | 145,000 | 9 |
| Both | 144,000 | 0 |
| Both, with messages up to 50 ms late | 59,000 | 0 |

The first race, with both sizes, went from 115 in 240,000 to none in 288,000. Its losers learn sooner, so it made a fifth more calls, and as many writes won. The races on [slow disks](turns-on-slow-disks.md) did as before.
The mutants `round-skips-its-turn` and `ballot-dropped-at-a-boundary` keep both rules.
