# A team with several keys held every connection

**Found by** reading.

**Cause.** A key may protect 15 times as many connections as are left for the others. Each further key took the same share of the rest, so two to four took all. Other teams then waited in the kernel's backlog.

**Fix.** One connection in 256 is never protected, so a new caller is always read. Once the others are all taken, its call takes over the protection of the newest call of the key that has the most. No fixed share could do it, since nothing says which keys are one team's.

**Cost.** A call that has lost its protection is cut if the server is full. Where all keys have about as many connections, the surplus gets `SlowDown`, and no longer waits in the backlog. Nothing changes for one or two keys on a server of full size.

**Not done.** The pool for headers of over 12 KiB is still shared out by key alone.

**Tests.** `TestNoTeamKeepsEveryConnection` and `TestATeamWithManyKeysLocksNobodyOut`. Both failed without the fix.
