# `locate` showed a spare of five

**Found by** a tester (a model). While a move was fixed and had yet to open, a small file could seemingly lose five servers.

**Cause.** The future owners' early copies of its record were counted.

**Fix.** The record counts as three copies at most.

**Test.** `TestEarlyCopiesOfARecordAreNotSpare`.
