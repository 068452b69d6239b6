# Plain and conditional writers on one key

## The problem
With no fault at all, up to 24% of the plain PUTs on a key with conditional writers ended in a 500. A round's promise arrived between a plain
write's query and its commit, so some owners refused the commit. The write then had to learn whether the others' copy had been seen. If a later
plain write had replaced the value by then, nothing said so.

## What was tried
All figures are from `go test ./test -run ShareAKey -v`: two plain and four conditional writers on six servers, 300 plain writes a run,
on a 32-vCPU AMD EPYC VM shared with other work.

1. **A plain write that is hidden by another plain write has succeeded.** Either it was seen, or it took effect just before the other one, where
   nobody could see it. That ends the 500 for plain writes, but the write cannot say under which version it was seen, so it returns none. It does nothing
   for a conditional write, whose condition may not have held at that place.
2. **Rounds wait at the owner for lower proposals,** for up to 250 ms. Every write already announces its version, so the owners know what is
   under way. A round waits only for lower versions, so waits cannot form a cycle. With this, one conditional write in 584 still ended in a 500.
3. That one showed a wrong guess: that a higher commit makes the lower proposals moot. It let the next round in before the lower write's own commit
   had come, which was then refused. A proposal now holds rounds back until its own commit. A round that gives up its ballot must then say so,
   or the next would wait out the 250 ms. The look at the proposals also moved into the step that queues the promise.

With all three, eight runs had no failure in 2,400 plain and 4,034 conditional writes.

## Not built
- **Copying the blob under a new id and writing again.** A write that provably lost cannot name its blob again, since owners may have dropped it as
  superseded. With turns, that takes a stall of 250 ms, so such a write is refused instead: 409 if it is conditional, and 503 if not.
- **A longer lineage.** It would help only writers that have been overtaken 16 times, and every record would pay for it.

## Details that the manual leaves out

These hold at format 7, and go with [internals/versions.md](../../docs/internals/versions.md).

Rule V17 also says:

  - A plain save, and any other write that must wait, first announces its ballot. If that ends in time, it is the write's place ([rule P1](../../docs/internals/records.md#late-writes)).
  - A write keeps its position for a second round, and in a later window of the same owners until the floor passes it. It gives it up for good once its client has gone.
  - Of the attempts under one reservation the latest goes first, since the others may be on a paused server. A commit ends the turns of all.
