# One failed read condemned a sound record store

**Found by** a tester (a model). Reads of the index failed with EIO for a second on three servers. Two set their stores aside and started empty, and every file got 503.

**Cause.** EIO [counted as damage](../decisions/damaged-stores.md), in an index and in the segments that a start replays.

**Fix.** It never does. The server still exits, and its next start tries the same store again. An index of pieces is not rebuilt for it either.

**Cost.** A lasting bad sector in an index no longer cleared itself, until [a later fix](a-bad-sector-in-an-index.md).

**Tests.** `TestTheMachinesTroublesAreNeverDamage`, `TestACompactionThatCannotSucceedIsFatal`, `TestAStartThatCannotReadTheJournalIsNoProofOfDamage`.
