# The last zone's servers stepped aside

**Found by** a reviewer (a model), who ran a scripted test on other seeds (B116, F2, E6).

**How it showed.** With two zones dead or out of reach, one or both servers of the last zone failed `/-/ready` for a second or so, though nobody could serve better. The test had been eased to let one of them do so. In its first form it failed on 28 of 31 seeds.

**Cause.** A server learns that another is silent only by calling it. The first to find out had a high lag, and compared it with the low lag of a peer that had not yet called those servers. It took "has not noticed" for "is better off".

**Fix.** The server asks. `PingFor` has its nearest neighbour ping the silent servers. Only one that answers the neighbour, or that the controller still hears after 3 s, adds to the lag.

**Turned down.** Having peers probe when they hear of a high lag, or waiting some rounds before stepping aside. Both only narrow the race.

**Cost.** A message of format 6, at most twice a second for each silent server, and only while some route has no quorum in reach. Before format 6, a server that is cut off from some of its peers steps aside after 3 s instead of 1. One that is wholly cut off, or slow, is as quick as before.

**Test.** `TestOnlyAServerThatIsWorseOffThanItsPeersStepsAside`, which again allows no server to step aside at any time. It passes on 41 seeds.
