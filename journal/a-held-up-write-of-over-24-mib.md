# A write of over 24 MiB that was held up undoes a later one (open)

**Found by** a tester (a model). A PUT of 28 MiB lay whole in the sockets of a paused server, with its client's close hidden. When the server woke, it replaced a later save.

**Cause.** [The fix for large PUTs onto slow disks](long-writes-taken-for-late.md) assumes that no more than 24 MiB can lie in sockets. One receiving socket can take 32 MiB.

**Fix.** None yet.

**Test.** `TestALargeBodyThatLayInTheSocketsDatesFromThen` is expected to fail.
