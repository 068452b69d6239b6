# What the simulator found

The protocol had been checked as a model, with no violation in 700,000 seeds. The code goes beyond the model, and it has
real timeouts, queues and disks. The first 4,000 seeds of `internal/check/sim` lost no write and gave no stale read, but 55
failed. Every bug below is in something that the model leaves out. Seeds are not given, since each fix reshuffled them.
Counts come from `go test ./internal/check/sim -run TestSeeds -seeds 4000 -failures 100`.

## Wrong answers
**An owner merged from a planned owner** (1 seed in 4,000, by the `floor` check; the 13,000 before had missed it). Owners follow the logs of planned
owners, to have cursors there before the pull. A planned owner was also a former one, and held a lone tombstone from its
own window. One owner merged it after another had finished, so the floor rose with a tombstone stamped before it on one
owner and the live file on another. Forgetting the tombstone could then undo a delete that a reader had seen. The barrier
of rule 7 assumes that after the pulls nothing from earlier windows reaches an owner. Now an owner reads such a log only
for the cursor. Skipping the record and moving the cursor on was rejected on paper: once the planned owner became a real
one, finishing would never see that record, and the same hole would open one window later.

**A read sent the old file's bytes** (1 in 5,000). A pass whose download failed left its half-open body in the result.
The next pass found an empty range of a newer file, opened nothing, and returned the old body under the new record.

**One write had two versions** (3 in 4,000). A write that learned from a later value that it had taken effect reported
the version of its own last proposal, not of the attempt that had landed. Records now name the origins that they replaced.

**No two servers had the whole file** (1 in 4,000). Each chunk had two copies, but chunk 1 was on s2 and s6 and chunk 2
on s1 and s6. That survives any one loss, so the check could have been made per chunk. The promise says two servers hold
the write, so the code changed instead: a file of several chunks ends with a `Hold` of all of it.

## Stalls
**Rounds displaced each other for ever** (about half of the 55). With no fault left, keys were refused for over 15 s. A reader
that had once waited for a promise ran rounds from then on, so every reader became a proposer, and the back-off ended at
128 ms however long a round took. Scaling the back-off by the lost pass, and sending losers back to a plain query, left 1
such seed in 4,000. Readers still barged in, as their own passes are short. Now a reader runs a round only when the same
promise has stood for a while, and that while doubles with each new promise. None was left in 8,000 seeds.

**Tombstones were never forgotten** (about 1 in 300). Owners sweep at different moments, and each merged the tombstone
straight back from one that had not. A merge now leaves out what lies below the mark.

**A slow disk never caught up.** Each retry of a `Stage` was written again, and one queue reached 70 s. This took three
tries. Joining a write under way with the same tag left restages under each new window. Joining whatever the tag left
chunks that had been written already. Now any chunk that is stored or on its way is only retagged.

**A useless server passed for healthy**, twice. One could send but not receive; the other's disk took seconds to sync.
Both kept reporting, so the controller did not vouch for a restarted fellow owner, and the route was refused for over
15 s. A report now counts only if the one before was answered, and it waits for the journal.

## What it missed
A review of the code found that a planned owner that was behind on the config showed records that it was about to drop,
and a deleted file came back. The simulator had run thousands of seeds on that code without seeing it. It also missed that a full server
which restarts never ends its pull, and that one rotten inline body with no other copy stops every floor.
[Steering the simulation](steering-the-simulation.md) says why, and what changed.

## Failures that were the simulator's own
- Every disk syncing in 40 ms, with segments smaller than a chunk, takes about ten chunks a second: less than a storm
  offers. That is overload on every server, not one fault, so it now ends with the storm. In exchange, one disk that takes
  up to 4 s became a fault that stays, and that found the second useless server above.
- The 5 s limit began while a server was still booting after the storm, or before a sync that had been set to fail had done so.
  Each is a second fault.
- The history checker could not decide keys with dozens of open writes, some conditional (8 seeds in 4,000). An undecided
  history is a failure, so clients now keep to 10 open writes on such a key. The stalls above were fixed first, under the full load.
- The `synced` check compared a higher record with a later ballot of the same value, not with the acknowledged version.
- In the first 100,000 seeds, four failed because the copy of a disk that the `synced` check opens had kept the original's stall.
- In 100,000 seeds at 5530db8, four (1004917, 1024009, 1034386, 1080680) were "synced on 1 servers". In each, a frozen machine had been replaced, and woke and took a write
  before its successor had registered. The record was synced on its disk and on one other, but the check opened the successor's empty disk. Nothing can tell the old process
  so early, and registering makes it an ordinary lost disk: one fault, which healing makes good. Excusing the copy would have been weaker, so the check now opens the old machine's disks too,
  only for a write that it acknowledged unaware and before the healing. The first form asked that at the write's start, which a reviewer found too lenient. `TestAWriteThatCountsAMachineBeingReplacedSurvivesIt` reads such a write back with both of its first servers gone.

## A stall that outlived its storm
Seed 1021912 at commit 055ca94 failed the 5 s limit: one coordinator stayed on an old config. The simulator had stalled that server's config
task for 5.9 s, 21 ms before the storm ended, and nothing mends a stall. So it was a second fault during the phase that allows one.
The first fix waited for the last stall to end before the limit applied. An independent review called that weaker, since it gave every key more time to recover.
Now stalls are mended with the other faults, and the limits are as they were.
