# A server died with the reader of its log (K129)

**Found by** a tester (a model). After the reader exited, the next DELETE ended the server with SIGPIPE. A paused server whose shell exited died of SIGHUP.

**Cause.** Go ends a program on both unless it is told otherwise.

**Fix.** Servers, control members and consoles ignore both.

**Test.** `TestAServerOutlivesTheReaderOfItsLogAndItsTerminal`.
