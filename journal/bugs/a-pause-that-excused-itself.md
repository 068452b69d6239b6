# Under load, a pause switched off the guard against late writes

**Found by** a tester (a model). A busy server was paused for 0.9 s. Clients saved their files again elsewhere, with their first sockets still open, and 254 of 1,728 of those saves were undone. An idle server undid none.

**Cause.** A write [is late](a-write-that-was-held-up.md) after 100 ms and two usual commits. Each commit that the pause had caught counted as a slow one, so the average rose above the pause just as the held-up writes were judged.

**Fix.** Lateness goes by the shorter of two commits in a row that did not overlap. One stall cannot raise that. The average is now used only for waits, where too much is safe.
A second tester (a model) raised it all the same with two pauses a few milliseconds apart, and with a spell of slow disks that had ended, so the two commits now count for at most 200 ms.

**Cost.** On disks whose speed varies, more writes count as late, and so can get 503 on a busy key. Slow commits still widen the 100 ms to 300, and further for a conditional write [that waits for its turn](turns-that-were-never-waited-for.md). The Go client is not affected.

**Test.** `TestAPauseUnderLoadMakesNoHeldUpWritePassForPrompt`, `TestNoSlowCommitsExcuseALongWait`
