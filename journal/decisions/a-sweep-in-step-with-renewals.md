# The slow sweep kept in step with the renewals

**Found by** seed 311 of `TestSeeds`, at `08f637c8`.

**How it showed.** A dead blob stayed for 85 s, until the run gave up. The simulator had deleted its notes on purpose, so only the slow sweep could find it.

**Cause.** Each of its three holders came round to it every 1.5 s, 57 times. An ordinary query showed that no record named it, but the owners gave no answer to the sweep's test, which can be had for only a part of each floor's life.
The first pass leaves a note in that case, and notes are tried at random times. The slow pass left none.

**Fix.** The slow pass leaves a note too, if a confirmed record does not name the blob. The note takes the same test, so nothing is dropped on less proof.

**Test.** `TestTheSlowSweepLeavesANoteIfItsTestIsRefused`, with the mutant `slow-sweep-forgets-a-refusal`.
