# Over TLS, a write that was held up undid a later one

**Found by** a tester (a model). A PUT of 1 MB waited in a paused server's socket, with its client's close hidden. When the server woke, it replaced a save from 1.5 s later. It needs segments of Ethernet's size, so tests on loopback pass.

**Cause.** By reading: [the fix](a-write-that-was-held-up.md) asks the kernel how long the socket has been silent. TLS has by then read ahead, which lets more of the body in, so the answer is zero.

**Fix.** The connection itself, under TLS, asks the kernel before the first read after a lull. The request dates from that answer.
A heartbeat for the whole process was rejected: it would also take fresh requests for held up, just after any stall.

**Cost.** One `poll` before each read from a client.

**Test.** `TestARequestThatLayInItsSocketDatesFromThenThoughMoreHasCome` tests the connection alone. The race with the kernel has no test.
