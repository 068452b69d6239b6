# Power cuts, lost disks and real clocks on separate machines

`kill -9` leaves the page cache intact and closes every socket, so tests on one machine see neither a missing sync nor a peer that
vanishes. These runs do. The set-up, the load and the results are in [the past runs](runs-of-the-checks.md#on-separate-machines). Two limits of the method: the VMs'
network ran through tunnels on their own cores, and their power cut drops unsynced writes but never tears a 4 KiB block.

| Run | Commit | Boundaries ordered | Operations checked | Broken promises | Longest time without an answer |
|---|---|---|---|---|---|
| 1. Plain and routing clients, conditional writes, 2 cuts of everything | 5eacf80 | 119 | 476,359 | 0 | 30.2 s |
| 2. Routing client, 3 cuts of everything | 5df51c5 | 136 | 445,708 | 0 | 15.2 s |
| 3. The same | a3a929f | 137 | 445,926 | 0 | 13.9 s |
| 4. Only cuts of everything, 5 of them | 1ce241c | 56 | 193,793 | 0 | 3.6 s |

Nothing was ever lost. All three long waits were on the client's side of a dead connection, while the key was being served to others.

- **30 s** was the plain client's own timeout, on connections to a machine that had been destroyed. An ordinary S3 client behaves so, and
  needs a load balancer in front. The later runs used the routing client, so that the figure would say something about the store.
- **15.2 s** broke the 15 s limit for a restart of everything. A call was on a machine when the power went. Its other attempts were all
  refused during the outage. The machine came back and passed the client's probe, so the first attempt looked merely slow, and nothing
  was sent on its connection to draw a reset until TCP's keep-alive, at 15 s.
- **13.9 s** was the same again, after the keep-alive had been set to 2 s. Go's `Dialer.KeepAlive` sets only the time to the first probe.
  That probe fell in the outage, and the second came 15 s later. Both times are set now.

Run 1 also had 35 writes end as indeterminate with "a later write hides the outcome", and one because its floor had risen. The first led to
giving up a reservation that has sent nothing, and to proposing a small write again when the lineage proves that it never took effect.
