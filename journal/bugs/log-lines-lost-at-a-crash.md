# A crash lost the lines that waited for the log

**Found by** reading [the fix for a stop](log-lines-lost-at-a-stop.md).

**Cause.** Lines that waited for a stuck log were stored only as the process ended in order. A deletion whose server died meanwhile was in no log.

**Fix.** A line that the log has not taken within 20 ms is appended, sealed, to `unwritten.log.waiting`, and its writer waits up to 20 ms more for that. The file is removed when the log has caught up, and written afresh when most of it has been logged. The next process adds it to the carried lines.

**Cost.** One append for each line while the log is stuck. After a crash, lines can be logged twice.

**Left.** The lines are lost if the server's own disk is full or stuck too, or if the power fails. A deletion that is under way at the crash has no line, and no answer either. The access log still writes in batches, since a system call for each request is what it exists to avoid: `TestALineThatWaitsForItsBatchIsWrittenOrCounted` is expected to fail.

**Tests.** `TestALineThatWaitsOutlastsTheDeathOfItsProcess` and `TestAServerThatIsKilledBesideAFullLogLogsItsDeletionsWhenItStarts`. The first used to let its log catch up before the next process began, so no fix could have passed it. It now copies the folder at the moment of death.
