# K76: an interrupted drain of a disk showed as complete

**Found by** a tester (a model).

**How it showed.** `drain --dir` timed out before its start. The plan showed as complete, and the disk held all that it had.

**Cause.** The plan covered only the moves that make room. The order to empty the disk came from the command.

**Fix.** From format 4 the plan names the disk and has a stage. The server empties the disk when the config says so, and the plan is complete once the server has reported that. A plan that is complete has no say over the disk's successor.

**Cost.** The command returns up to 1.5 s later.

**Test.** `TestTheDrainOfADiskGoesOnWithoutItsCommand`.
