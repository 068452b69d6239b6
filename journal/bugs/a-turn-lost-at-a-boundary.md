# A write kept its ballot at a boundary, and lost its turn

## The problem

[The change feed](../decisions/a-change-feed.md) shifted the simulator's schedule, and `TestWithNoStallAConditionalWriteLearnsItsOutcome` then failed: one of 57,436 conditional writes ended in a 500. No answer was wrong.
It is the fifth such cause, after [two](../decisions/outcomes-lost-with-no-stall.md) and [two more](two-more-lost-outcomes.md). 47 other schedules of that race, with about 2.7 million conditional writes, had no such failure. So any change would have made the test pass, and its passing proves no fix.

## The trace

s1 coordinates the write, and s2, s4 and s5 own the key.

| ms | Event |
|---|---|
| 0 | s1 sends its record under window 39. s2 and s5 accept it, but s5's answer takes 13 ms |
| 11 | Window 40 has opened, and s4 redirects. s1 [keeps its ballot](../decisions/outcomes-lost-with-no-stall.md#options), and announces it under window 40 |
| 12 | s4 already has the record, from a reader's write-back. It concludes that the commit has overtaken the announcement, and ends the write's turn |
| 18 | A plain delete replaces the record |
| 19 | A rival's round has nothing to wait for, and goes on to get two promises |
| 24 | Those two owners refuse s1's second commit. The delete names no predecessor, so the outcome is hidden |

Turns were tied to a ballot, but acknowledgements count only within one window. The feed has no part in it.

## Options

- **End the write if its second query shows its own record confirmed.** That mends this trace, and saves a sync. It fails if only one of the two owners that answer has the record. Not built.
- **Wait for the other two answers after a redirect.** That mends this trace too. It fails if two owners redirect, and a dead owner would hold up writes at each boundary. Not built.
- **A ballot that is announced under a later window gets a new turn,** which no commit under an earlier window ends. Built, in the owner alone. It adds no message or sync, and 8 bytes to each of a route's 32 remembered ends.

`TestAConditionalWriteKeepsItsTurnAtABoundary` scripts the case, and failed after the first fix. The new window became the floor within 100 ms, and a floor dropped every proposal with an older ballot. It now spares those that were announced under it.
The mutants `turn-dropped-at-a-boundary` and `turn-dropped-at-a-floor` keep both halves.

## What is left

These come from reading the code, and no run has shown them.

- Between its first commit and its second announcement, a write has no turn at an owner that accepted the record. A rival's promise and a plain write that both fit into that gap still hide the outcome. So the [known issue](../../docs/reference/known-issues.md) stays.
- If the second commit overtakes its announcement by over 32 commits of the route, rounds on that key wait for 250 ms, once. The stored record cannot tell the owner, since it keeps its first stamp.
