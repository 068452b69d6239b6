# Steering the simulation

## The problem
A simulation that passes says little until it is known to fail when it should. The measure used here is the first seed
that catches each mutant (`go test ./internal/check/sim -tags mutants -run Mutants -v`). That is one sample of a geometric
distribution, so only large differences mean anything. A seed took 0.11 to 0.13 s of one core on a 32-vCPU AMD EPYC VM
that was shared with other work, so a mutant that needs 100,000 seeds, as some did in the model, is out of reach.

## What helped
| Change | Why | Before | After |
|---|---|---|---|
| Lose one coordinator's queries for a while after it has staged bytes | Its blob must age across a floor rise | `no-retag` not in 2,000 seeds | seed 354 |
| Check rule 1 by a server's answers | A lost fence needs a vouch, a stale coordinator and a missed pull before it loses a write | `volatile-fence`, `split-forgets-the-fence` not in 2,000 | seeds 13 and 355 |
| Check that the floor's owners agree | A leftover shows only once it is an owner's and its tombstone is gone | `leftovers-kept` seed 49, `cursor-survives-drop` seed 72 | seeds 5 and 4 |
| A calm profile in which floors keep rising | See below | `scan-ahead-of-the-floor` 1 seed in 11,000 | 3 in 2,000; after later changes, first at seed 2,299 |
| Restart a full server, then ask that deletes reach it | Nothing is refused while the other two owners serve, so no limit was broken | not caught | seed 278 |

The second and third check a rule, not a promise. They would reject some other correct design, and that is accepted.

## The wrong guess
The model's biases were copied first: a shunned server, lone records, restarts after a sync. They caught most mutants of
rules 1 to 5 within 100 seeds, so the rest was assumed to be covered too. It was not. A review found a deleted file
coming back that thousands of seeds had passed.

Adding the ingredients of that case (plans that wait, a planned owner that stops copying and lags on the config) found it
once in 11,000 seeds. Reading four traces showed why. In the model a window completes in a few ticks. Here it needs three
healthy owners and several round trips through the controller, and nearly every bias prevents that: in the storms
that were meant to test forgetting, the floor hardly moved. The count of "floor rose in a storm" was not zero, so the
check on marks had been content. Now three seeds in ten have almost no faults, renew every 300 to 600 ms, and keep only
the biases that leave the owners healthy.

Pausing a coordinator has the same flaw: the controller takes it to be down and stops renewing its routes. So single
requests are held up instead, inside the callbacks that a request already has.

## Still not caught
Each of these outlived 2,000 to 4,000 seeds, or was caught only once. They stay in the table, marked `survives`.

| Mutant | Likely reason, by reasoning only |
|---|---|
| `confirmed-by-any-window`, `promises-not-pulled` | Caught once each, at seeds 3,134 and 3,686. The model needs about 500 and 7,000 seeds. |
| `write-back-record-only` | Caught once, at seed 236, and after the profiles had changed not in about 10,000. The model needs 5,000. |
| `owner-merges-a-planned-owner` | It restores a bug that the simulation found. That seed catches it, but about 8,000 fresh ones did not: the find was luck. |
| `rotten-lone-body-stays` | Caught once, at seed 8,118. The bit must flip in the only copy of a body. A scripted test holds this case. |
| `no-barrier`, `sweep-unconfirmed`, `cursor-survives-rollback` | The model needs 10,000 to 130,000 seeds for these. |
| `superseded-by-a-lone-record` | One owner dropping the old blob leaves two copies. A loss takes two lone records and a move. |
| `drop-by-version` | The sweep confirms by a fresh read, whose round displaces the write that would be hurt. |
| `serve-before-pull` | Queries consult the earlier window until the new one settles, which takes two pulls. The model has no switch for this clause. |

## Other choices
**Killed tasks are unwound when the seed ends**, not when they are killed. A deferred call would otherwise run after
death and could close a file or send a message. The price is their stacks until then.

**Durability is judged on copies of the disks** that keep only synced bytes, opened by the production code in a world of
their own. Asking the live store would be cheaper, and would pass `no-fsync`. It costs about a tenth of a run (CPU profile of 1,500 seeds).

**The known limit ends a run when it is met**, at the vouch for a rollback that nobody saw. Allowing only rollbacks that
someone had seen would be simpler, and would never test that such a disk is harmless without a vouch. In 3,000 seeds, 144
had such a rollback and 78 ended at the limit. Whether anyone saw it is decided from the messages that witnesses were sent, not from their answers.
