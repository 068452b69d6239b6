# Ready means ready

## The problem

After a cold start, sixty servers said that they were ready about 10 s before their calls succeeded. A server was ready once it had registered its boot.
But it coordinates calls on every route, and a route serves only once the controller has renewed it and two of its owners have pulled.

## The rule

**A server is ready once no route is starting.** A route is starting if fewer than a quorum of its owners serve, and those that are up are enough to pull it.
That is a pure function of the config and of who is down, so it needs no count from the controller, and it also shows that this server's own config is new enough. A server that restarts alone is ready at its first report.

A route that waits for a dead server, or for `baton resume`, holds nobody back. Nor does one that is stuck: if the count has not fallen for 10 s, the server logs that and is ready.
That timer decides no answer. Without it, one route could keep every server out of the balancer.
It also fired when every route was stuck, which was [a bug](../bugs/ready-while-every-route-refused.md).

## Options and wrong guesses

- **Wait for the server's own routes only** was rejected unbuilt. They are 5% of those that its clients use.
- **The first version went by the config and the list of servers that are down.** In the simulator, the first server to boot was ready at once: the others still had their old boots, and a new controller calls nobody down for 1.5 s.
  The controller now says whether it has judged every server. A server that is slow to boot is still called down, so up to eight of those are asked whether they are booting. Asking all would take a million connections at 1,000 servers.
- A machine that has not been switched on yet cannot be told from a dead one. Its routes refuse although the others are ready.

## Measurement

Sixty servers of `baton up` with 6,000 buckets, on four cores of a busy 32-vCPU VM, once each. Every process was killed and its tips removed. Then `baton up` ran again, and as soon as it had written `cluster.json`, 120 PUTs went to 120 buckets through all servers.

| | Ready after | PUTs that failed | Median wait | Longest |
|---|---|---|---|---|
| Before | 7.4 s | 47 | 0.68 s | 1.97 s |
| After | 9.3 s | 0 | 0.12 s | 0.27 s |

**Cost.** Until it is ready, a server walks all routes up to ten times a second. The change added about 110 lines, and deleted none.

**Tests.** `TestAServerIsReadyOnlyOnceEveryRouteServes`, with two mutants, and `TestReadyMeansReadyAfterAColdStart`, which stops the control plane the moment that all are ready.
