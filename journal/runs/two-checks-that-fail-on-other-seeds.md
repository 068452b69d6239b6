# Two checks that fail on other seeds

Both are deterministic, and pass on the seeds that CI runs. A change to the product can reshuffle either into a failure. Neither test was changed.

**`TestFullDisks`** failed seeds 34 and 613 at 54aec03f. At 985dd34c it failed 1 seed of some 1,500. In seed 34, one owner was so full that a few write-backs used up what it lends to reads. A second owner's disk was slow, and a renewal came. A read of a file that only the third owner had then took over the drill's 5 s.

- **Cause.** [Write-backs go ahead of markers](../bugs/the-last-room-of-a-disk.md) by using compaction's room. A small disk has none to lend, so there they stopped where markers do, and markers could leave them nothing.
- **Fix.** They may also take half of what is kept for fences, promises and deletes.
- **Cost.** Those keep 2 MiB and not 4, once write-backs have taken all that they may.
- **Test.** `TestWhatReadsWaitForHasRoomOnceMarkersHaveUsedTheirs`, which failed without the fix. Seed 34 now passes.
- **On real servers.** A tester (a model) left a full server 6 MiB beside a dead one. Reads were served in 4 runs of 4, and in 0 of 2 before the fix. With 4 or 2 MiB they timed out, and the server was not ready within 15 s of a restart. On that crowded machine `disks/03` failed once, with a 500 for 3 of 7,945 deletes, and then passed with and without the fix. That was not traced.
- **Left.** That room is finite too, and seed 613, alone of the first 1,000, still fails. It was not traced. The guarantees name the case: a second fault refuses the files that a full server has missed.
- **A wrong guess.** Seed 34 seemed to have gone with a reshuffle. The run that showed so had only a tenth of the seeds.

**`TestConditionalWritersTakeTurnsOnSlowDisks`** failed on 1 of 24 shifts. With syncs of up to 900 ms, 12 of 210 tries failed, where it allows one in 20. Why each of them failed was not traced.
