# Over TLS, a write that was held up undoes a later one (open)

**Found by** a tester (a model). A PUT of 1 MB waited in a paused server's socket, with its client's close hidden. When the server woke, it replaced a save from 1.5 s later. It needs segments of Ethernet's size, so tests on loopback pass.

**Cause.** By reading: [the fix](a-write-that-was-held-up.md) asks the kernel how long the socket has been silent. TLS has by then read ahead, which lets more of the body in, so the answer is zero.

**Fix.** None yet. A heartbeat for the whole process would see the pause.

**Test.** None, since it rests on a race with the kernel.
