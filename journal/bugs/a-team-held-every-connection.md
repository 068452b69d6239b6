# A team with several keys held every connection

**Found by** reading. It is still open.

**Cause.** A key may protect 15 times as many connections as are left for the others. Each further key takes the same share of the rest, so two to four take all. Other teams then wait in the kernel's backlog. No fixed share can prevent it, since nothing says which keys are one team's.

**Failed attempt.** In d86b6af2, one connection in 256 was never protected, so a new caller was always read. Its call took over the protection of the newest call of the key that had the most, or got `SlowDown` if none had more.

A tester then started 800 moving downloads by 40 equal keys, at a server with 1,024 descriptors. The whole backlog drained through the free connections, and 417 calls were refused that had waited and ended whole before. A gateway with 1,400 downloads cut 20 to 23, where it had cut 5 or 6.

**Why it was undone.** A server learns a call's key only by taking a connection for it. If it then keeps the call, it has no connection left for the next caller. Otherwise it must refuse that call or cut another. A fix needs a place where calls that have been read can wait.

**Cost of undoing it.** Two to four keys can again keep every connection.

**The share has the same fault.** When almost no connection is free, even a key with one in 40 has over 15 times as many. That cuts those 5 downloads: with no share, all 1,400 ended whole in two runs. Sparing small holders would let fewer keys take everything, so the rule stays.

**Tests.** `TestNoTeamKeepsEveryConnection` and `TestManyEqualCallersAreAllKept` show the two bugs.
