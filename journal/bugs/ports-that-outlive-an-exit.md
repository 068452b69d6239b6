# K88: a server with a hung disk accepted connections and never answered

**Found by** a tester (a model).

**How it showed.** After its disk had hung for a minute, a server logged that it was stopping. Every new connection then hung.

**Cause.** A thread that waits in the kernel for the disk cannot die, so the exit never closed the sockets.

**Fix.** Every sudden exit first shuts down all sockets. That does not help after a SIGKILL.

**Cost.** None.

**Test.** `TestAnExitClosesPortsThatOutliveIt`.
