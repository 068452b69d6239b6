# A whole read that never ended (K36)

**Found by** a reading of the code, and shown by a tester (a model): with `erase-within=10s`, the refill of 300,000 files made no progress under 50 writes a second.

**Cause.** A route that is read by name kept the log position from which it began. Once the source trimmed its log past that, the read began again.

**Fix.** Each page first reads the log, for the names that the read has passed, and only then goes on by name. So the position is never older than one page. A reader that is behind in the log does not rest.

**Test.** `TestAWholeReadOutlastsTheLogAndMissesNoChange`.
