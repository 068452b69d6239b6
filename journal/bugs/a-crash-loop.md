# A server in a crash loop was never replaced

**Found by** a tester (a model).

**How it showed.** A server that its supervisor started every 2 s served nothing and kept its routes, so files stayed on two copies.

**Cause.** A boot counts as a heartbeat, and `replace-after` began again each time that the server was found down.

**Fix.** After five boots over `replace-after`, and at least a minute, of which none stayed up for 10 s, a server is down since the first of them. That ends once a boot stays up for 10 s. One that is being drained gets only the minute.

**Cost.** A server that recovers from such a loop is unused for 10 s more. A new controller counts from its start.

**Test.** `TestAServerInACrashLoopIsReplaced` and `TestAServerThatServesBetweenRestartsIsNotReplaced`.
