# Deletions went unlogged while the log's disk was full

**Found by** a tester (a model). Of 900 acknowledged deletions, 603 had a line, and nothing told of the gap.

**Cause.** The log's writer allowed for a destination that blocks, and ignored one that fails.

**Fix.** A line that finds no room is tried again, so a full disk is a stuck log like any other: lines wait, and deletions are refused before any is dropped. A line that fails otherwise is counted as dropped.

**Cost.** If the log's disk stays full, its server refuses deletions after 32,768 lines.

**Test.** `TestAFailingLogLosesNoLineInSilence`
