# A redeploy waited for the log of a server that had restarted

**Found by** the simulator: seed 227 of `TestRedeploys`, at 65bc86f.

**How it showed.** The redeploy waited for "two other servers to hold all that s1 has" until it timed out. Run again, it went on at once.

**Cause.** The command notes where the servers' logs end, and waits for a route's owners to get that far. It kept the end of a server that only an earlier route's proof had needed. That server restarted unseen, since nobody asked it any more. It was also a planned owner of the waiting route, whose owners therefore followed its log, and could never reach that end.

**Fix.** Only the logs of the servers in the claims that are being asked count, as they do for a command that has just begun.

**Cost.** None.

**Test.** `TestAProofAwaitsNoEndOfALogThatAnotherRouteNeeded`
