# K25: a server that reached few others stayed ready

**Found by** a tester (a model).

**How it showed.** It held requests for 16 s, and a balancer went on using it.

**Cause.** Readiness failed only on silence from every other server.

**Fix.** It also fails if most routes have a quorum that the controller hears, and none that has answered this server for 3 s. Of two parts of a cluster, at most one is so.

**Cost.** Requests that it has already taken still wait for up to 20 s, which is open. The shipped HAProxy file resends the reads among them, and breaks off the small writes.

**Test.** `TestAServerThatReachesFewOthersIsCutOff`. `TestAServerThatIsCutOffRefusesTheCallsThatItHasTaken` is expected to fail.
