# Room was kept for segments that did not exist

A tester, a model, read the fix for [deletes that wedged full servers](deletes-wedged-full-servers.md), and let another program take all but 200 MiB of three disks of 64 GiB (`cuts/02`).
Every versioned delete failed, plain deletes crawled, a restarted server did not settle, and reads failed once another died. 0.5.0 served all of these.

**Cause.** That fix kept room to move the largest segment that the tuning allows, 256 MiB on a large disk, whatever the store held.
Below that, markers, write-backs and handovers were refused, and each group of the journal waited for room that compaction could never make.

**Fix.** The room is that of the live bytes in the fullest segment that exists (`largestMove` in `records/space.go`). It rises as frames are applied, and falls when the compactor plans. Disks of up to 1 GiB keep the same 8 MiB as before.

**Left open.** A store that does have segments of 128 to 256 MiB keeps that much. If another program takes it, markers of small files are refused, and the journal slows. 0.5.0 went on down to 8 MiB. [Write-backs and handovers](the-last-room-of-a-disk.md) were later let in.

**Cost.** None beyond that room.

**Test.** `TestCompactionKeepsOnlyTheRoomThatItsSegmentsNeed`.
