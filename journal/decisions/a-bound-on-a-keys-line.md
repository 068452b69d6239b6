# A bound on a versioned key's line

**The problem.** Each save of a versioned key is a round, and the rounds wait in line at the owners. A key takes 200 to 300 saves a second with round trips of 2 ms.
Given twice that through a gateway, a6fdd5b9 served none of them, and other teams' p99 rose 51 times. Three seconds after the last client had left, 3,511 calls were still waiting for owners.

The case is six servers of one core each, 2 ms apart, and a gateway. Other teams send 2,000 calls of 4 KiB a second. The key's ceiling is measured with eight clients, and it is then given twice that, in an open loop whose clients leave after 5 s.

## The result

These ran in turns on eight cores of a quiet 32-vCPU AMD EPYC VM, three times each.

| | a6fdd5b9 | f42def44 |
|---|---|---|
| The ceiling, in saves a second | 253; 268; 290 | 280; 296; 271 |
| The share of it that is served at twice that | 0.00; 0.00; 0.00 | **0.77; 0.71; 1.02** |
| Other teams' p99, against calm | 198; 42; 64 | 2.5; 2.7; 1.5 |
| Their calls that failed | 5.4%; none; 1.9% | none |
| Calls still waiting 3 s after the last client had left | 5,700 to 6,200 | none |

The collapse is gone, but the goals of 0.95 and of 2 times are missed in two runs of three. The ceiling is measured with no other load. The likely cause is that each save's two hops wait behind the other teams' calls, on owners of one core.

## What each change gained

These are single runs on eight cores of a crowded 32-vCPU VM, so only the large differences mean anything. Each row adds to the one above.

| | Share of the ceiling that is served | Others' p99, against calm | What the trace showed |
|---|---|---|---|
| a6fdd5b9 | 0.00 | 51 | Every seat was held by a save in line |
| A save in line gives up its seat, and leaves with its client. The line closes while its first write has waited for 1 s. | 0.00 to 0.01 | 2.6 to 6.4 | Each call had up to five attempts in line |
| The same with no gateway, and so no hedges | 0.30 | 4.6 | 650 in line, and a save took 8 ms in place of 4 |
| A bound on the sum of waits in place of that rule, and no hedges in line | 0.98 | 1.0 | About 50 in line |

In the simulator, a key at twice its ceiling serves 442 saves where twelve clients get 444: `go test ./internal/check/sim -run TwiceItsCeiling -v`.

## Wrong guesses

- **That any bound would do.** The first one let the line swing between empty and over 2 s. But a long line is slow in itself: each write in it looks at its client's socket every 50 ms, asks again after 1 s, and lengthens the owners' scans. So the line must stay short, and not only be bounded.
- **That hedges in a line were only waste.** A wait in line looks like a slow server, and the budget for hedges is earned by all other teams' calls. The later attempt goes first, which defeats the sync that a commit shares with the next promise. A save took 15 to 20 ms. Now the reservation says that there is a line, and the client sends a second attempt only if it doubts the server. Gateways of 0.6.0 still hedge.

## The options for the bound

| Rule | Why not |
|---|---|
| Eight writes on each server | It refuses a burst of 600 saves, which 0.6.0 serves. |
| A wait of 200 ms in a line that is no shorter than a second ago | It refuses 64 clients that each wait for their answer, though they are all served in 320 ms. |
| Stay strict for as long as writes are refused | One stall would leave those 64 clients refused for good. |
| **The sum of the waits, after a second's grace** | Chosen. At 4 ms a save it allows about 90 writes, and at 15 ms about 46. It has no state that a refusal feeds. |

The owners decide, since only they see the whole line. They refuse only a first announcement, so a refused write has no place, no twin and no record, and the rules for late writes are untouched.

**What it costs.** Over about 90 clients that save one key without a pause now get some `SlowDown`, where they waited. The first second of an overload is taken whole, and those saves can wait for seconds.

A second reader (a model) found no way to refuse a write that may take effect, and two lesser costs. Through a gateway, one crowded key has a whole DeleteObjects refused, whose other keys' announcements then hold their lines for a turn. And an upload whose place has lapsed can be refused after its body.

**What it does not bound.** Conditional writes, changes of tags and Completes join the line later, by a bid. Nor does it raise the ceiling: that needs one round for all the saves that wait.

## A stall of 250 ms

`TestNoCallOnABusyVersionedKeyStalls` failed with `-shift 114`, for another reason. A save whose commit a boundary had cut in two announced its ballot again, and learnt from the answer that it had won. It ended without giving up that turn, so the line waited for it to run out.
Now every step that holds a turn gives it up. The test passes on shifts 100 to 220, and `TestASaveThatLearnsItsOutcomeAfterABoundaryHoldsNobodyUp` has the case.

## Details that the manual leaves out

These hold at format 7, and go with [internals/versions.md](../../docs/internals/versions.md).

Rule V19 also says: A late save with no place is refused at once if it finds a line on a key that has had riders (V20) in the last 20 s. Rule P2 would refuse it in its turn anyway.
