# Shared rounds and bulk deletes from outside

A model that wrote neither [change](../decisions/many-writes-in-one-round.md) wrote these checks. It found no loss and no wrong answer, and three ways in which a long line of saves stops.

## What was promised
- Each acknowledged save is exactly one version, in an order that agrees with real time, and keeps its bytes. No refused save shows.
- Usage, events, the standby, a backup and rewind agree with that. Nothing of a voided rider stays for good.
- No bulk delete undoes a later save.
- 1,024 attempts wait in line, and a burst of 1 s is waited out. At twice its ceiling a key serves 70% of it.

## What ran
Four servers with their own addresses and disks took 64, 24 and 24 savers on one key in each of three buckets. An eighth of the files were blobs. Conditional saves, markers, removals by id, reads and listings ran beside them, and one bucket was suspended every few seconds. In a fourth bucket, bulk deletes raced the saves of 24 keys.
Calls went directly, through a gateway and with the Go client, a third each. Every few seconds a server was killed, paused, cut off or lost power, and a route was moved, lent or split.

| Code | Saves acknowledged | Compared besides lists, bytes, order and usage | Outcome |
|---|---|---|---|
| 070f57c1 with the longer line | 13,497 | Events | Right. The script then failed to switch sites, by its own fault. |
| The same | 11,393 | Events, the standby, a restore, rewind | Right. The script then failed to put its rules. |
| With the three fixes below | 16,805 | All those. Lifecycle rules then removed everything. | Right. No piece was left, and each bucket could be deleted. |
| The same, rolled from a6fdd5b9 under this load | 25,164 | Rewind, rules | The same |

- The checker caught a version that was dropped from the record, one that was doubled and one that was moved.
- It raised two false alarms. A snapshot leaves out a marker that follows a marker. The usage of a split bucket with no quota was `estimated`, and out by one file or one byte.
- The general checker of histories ran 87,696 calls on 24568b5d. Its one complaint was of two Completes that got 500 through a gateway, in buckets whose mode kept changing. It could not order the calls of two hot keys.
- 700 fresh seeds of `TestRiders` and 300 of `TestBulkDeletes` passed on 070f57c1. So did the tests of `coord` and `owner` under the race detector. `object` has none.
- Processes of 070f57c1 under the race detector reported no race. They were so slow that the three keys got only 279 versions.

## What failed
**The line's bound of 384 broke the promise of 1,024.** It now only makes a line crowded, and so applies after a second. Owners remember twice the longest line that they admit.
That alone brought the collapse back. Counters in a local build, on three servers that shared two cores, showed why:

| Cause | Fix |
|---|---|
| A bid still waited after its client had gone. Once the owner had forgotten its proposal, it added that again, and spent a whole turn. A line of 1,900 stood still. The release has the same code. | A turn that has ended stays ended. |
| A second attempt at a call cut the invited saves short, and a gateway makes more of those in a slow line. | A head passes over it. |
| Late saves filled the line. Each cut it, and took a round to be refused. | They are refused at once. |

| Share of its ceiling that a key serves at twice that | Bound of 384 | 1,024 alone | 1,024 and the fixes |
|---|---|---|---|
| `3-hot-key` in turns, on a quiet host | 0.84, 0.91, 1.18 | | 0.93, 0.79, 0.93 |
| The same, on a host that took up to half of the cores | 0.02, 0.93, 1.25 | 0.06, 0.40, 0.03 | Not run |
| Three servers on two cores of a busy machine, through a gateway; directly | 0.07; 0 | 0.50; 0.08 | 0.62; 0.76 |

The last row has single runs. With only the first fix it was 0.09 and 0.01, and the other two were not measured apart. a6fdd5b9 served nothing there, at four times its ceiling.

## Left open
- On starved owners a key can still serve under 70%. Other teams' p99 rises 7 to 12 times beside such a key, with or without these fixes.
- The standby was 53 s behind after one of two runs, and caught up within 10 s. A restore writes one key's versions at about 170 a second. Neither has been measured beside a key that takes 1,000 saves a second.
- If every save in a line has two attempts, up to 13 in 100 lose their reservations in the simulator, and their clients must start again.

## The changed tests
- The tests of lines that now also run with markers lost no strictness. Four new mutants cover bulk deletes.
- The known bug on slower disks showed under each of 13 shifts, by its 26th seed of 150 at the latest.
- The test of direct reads still pauses an owner, which is its hardest case.
- The test of allocations would miss a payload that is not pooled only if each call took over about 140 ms.
