# A server that had not booted moved groups to a new disk (K93)

**Found by** a tester (a model). The new `--dir` was then taken out again. No fault was counted, and closed groups were deleted as empty.

**Cause.** The mover started when the store opened, before any inventory had the new disk.

**Fix.** The holder starts the mover, once the server has booted and its inventory is durable.

**Test.** `TestNothingMovesToANewDiskBeforeTheMoverIsStarted`.
