# Carried log lines were removed though their write had failed

**Found by** a tester (a model). A server was stopped beside a full log, and started once with a pipe whose reader had gone. 282 of 450 deletions then had no line. After a full disk, a torn line was also joined to the next process's first.

**Cause.** `unwritten.log` was removed once its write had ended, even in an error. Nothing noted that a line was torn.

**Fix.** Carried lines whose write fails stay in the file, for the next start. If a line is torn when the process ends, the carried text begins with a newline.

**Cost.** A log that was rotated meanwhile may get an empty line.

**Test.** `TestCarriedLinesOutlastALogThatFails`.
