# The last room of a disk refused too much

Both came of the fix for [deletes that wedged full servers](deletes-wedged-full-servers.md).

## Write-backs and handovers

**Found by** a fixer (a model), by reading. If another program left a large store under 256 MiB, it refused write-backs and handovers, which 0.5.0 took.

**Cause.** They were one class with delete markers, which clients can send without end.

**Fix.** A batch that is `ForReads` goes on until only the smallest segment's room is left. On disks of up to 1 GiB nothing changes.

**Cost.** A handover of small files onto such a disk can take the room to move its largest segments. Smaller ones, and punching, still work.

**Test.** `TestWhatReadsWaitForMayUseCompactionsRoom`.

## One delete in 8,020

**Found by** a tester (a model), with `disks/03` on a busy machine. It did not recur in 8,005 deletes before this change, so the cause is from reading.

**Cause.** A marker waited 2 s for the compactor, and was then refused as full, though room was still coming. Two such refusals are a 507.

**Fix.** An owner that runs out of patience before the compactor runs out of work answers that it is busy, and the coordinator sends the marker again.

**Cost.** On a very slow disk such a delete waits for up to 20 s.

**Test.** `TestASlowCompactorIsNoReasonForALastRefusal` shows that the store tells the two apart. No test covers the owner's answer.

## What stays open

Markers are still refused when another program has compaction's room, and when their garbage is under 1% of every segment and too small to punch. Each has a test that is expected to fail.

| Idea | Why not |
|---|---|
| Keep room only for segments that would still fit | Segments grow with the store, so one always nearly fits. |
| Let markers take half of the room that they find | Each restart halves it again, and the wedge returns. |
| Compact at any gain | Moving 256 MiB would buy a few dozen deletes. |
| A marker that points at the old body | It ends both, and needs a new format of frames. Not built. |
