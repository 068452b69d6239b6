# Carried log lines were removed though their write had failed

**Found by** a tester (a model). A server was stopped beside a full log, and started once with a pipe whose reader had gone. 282 of 450 deletions then had no line. After a full disk, a torn line was also joined to the next process's first.

**Cause.** `unwritten.log` was removed once its write had ended, even in an error.

**Fix.** Carried lines whose write fails stay in the file, for the next start.

**The torn line.** A newline at the start of the carried text was tried, but a server logs its first line before it reads that file. So a server that stops within a line leaves an empty file, `unwritten.log.torn`, and the next looks for that before it logs anything. A server that is killed leaves none. A line that any other error tears is ended too, so `TestAFailingLogLosesNoLineInSilence` now demands that newline.

**Cost.** None.

**Test.** `TestCarriedLinesOutlastALogThatFails`, `TestALineThatAFullDiskHasTornIsEndedBeforeTheNext`, `TestATornLineIsEndedBeforeTheLinesThatPrecedeTheCarriedOnes`.
