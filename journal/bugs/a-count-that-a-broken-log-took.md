# A broken log took the count of its lost lines

**Found by** a tester (a model), 3 of 3. After a second start with a broken pipe, 200 deletions had neither a line nor a count.

**Cause.** The carried text is empty, and a write of no bytes succeeds on a broken pipe. The count is then written, and that write fails unseen.

**Fix.** The queue writes that line itself, and lowers the count only if the write succeeds.

**Cost.** A count that is being written as the server stops can be logged twice.

**Test.** `TestACountOfLostLinesOutlastsALogThatFails`.
