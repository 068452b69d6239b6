# A write of over 24 MiB that was held up undoes a later one

**Found by** a tester (a model). A PUT of 28 MiB lay whole in the sockets of a paused server, with its client's close hidden. When the server woke, it replaced a later save.

**Cause.** [The fix for large PUTs onto slow disks](long-writes-taken-for-late.md) assumed that no more than 24 MiB can lie in sockets. One receiving socket can take 32 MiB.

**Fix.** The bound is 128 MiB, against 72 in the sockets of a client, one proxy and a server.

**Cost.** A body on slow disks counts as held up for that much longer.

**Test.** `TestALargeBodyThatLayInTheSocketsDatesFromThen`.
