# A stop lost the lines that waited for the log

**Found by** a tester (a model). A server was stopped while [its log's disk was full](a-log-on-a-full-disk.md). It exited 0, and its deletions never had a line.

**Cause.** Lines waited only in memory, and nothing looked at them when the process ended.

**Fix.** A stopping server gives the log a second, and then syncs what waits, and the count of dropped lines, to `unwritten.log` in its first directory. The next process logs them, and removes the file.
If the file cannot be written either, the server exits with an error that counts the lines. A crash still loses them, and a control member, which logs no deletions, keeps none.

**Cost.** A stop takes a second longer while the log is stuck. The file takes about 16 MiB at most. A line can be logged twice, and comes after the first lines of the next start.

**Test.** `TestAServerThatIsStoppedBesideAFullLogLogsItsDeletionsWhenItStarts`, `TestLinesThatWaitOutlastTheirProcess`, `TestLinesThatCannotBeKeptAreCounted`.
