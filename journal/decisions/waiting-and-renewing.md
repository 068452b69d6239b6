# Two protocol choices, measured: consulting both windows, and renewing at every restart

Nine servers and the load generator on 16 cores of a 32-vCPU AMD EPYC VM that other work shared, with the data on tmpfs so that the shared disk
adds no noise. Each build ran three times, in turns: the product at dfab64f, and each variant. 25,000 a second is about half of the capacity.

    baton demo --rate 25000 --size 12KB --tail 1.2 --second-move=false --avoid-victim --dir /dev/shm

5,000 routes replace all three owners, and a server is killed at the boundary and restarted 12 s later. No call failed and no promise broke in any run.

| | p99, ms | p99.9, ms | Longest, ms | Longest after the restart, ms | Complete, s |
|---|---|---|---|---|---|
| The product | 6.2; 4.7; 4.0 | 13.1; 10.5; 8.6 | 32; 34; 32 | 20; 14; 17 | 14.9; 14.9; 13.8 |
| Requests wait for the pull (82d9185) | 78; 91; 84 | 246; 269; 247 | 475; 558; 517 | 219; 168; 195 | 14.9; 14.3; 14.4 |
| A plain catch-up after a restart (e33702d) | 3.8; 5.2; 3.3 | 9.6; 14.7; 7.5 | 43; 36; 31 | 15; 16; 18 | 13.4; 13.3; 13.3 |

## Consulting both windows stays
Waiting is simpler, halves the queries during a handover, and is well within the 60 s that the promises allow. But it puts the whole time to settle
into the longest wait, and the p99.9 is 25 times higher. The guess that the saved queries would at least settle the routes sooner was wrong: 0.6 s either way.

A cost that had not been foreseen is in the fourth column. A restart renews its routes, and a renewal is a boundary too. So with waiting, every
restart of one server stalls a third of all routes for 200 ms. With both windows consulted, nobody can see it.

## Renewing at every restart stays
The variant vouches at once for a server whose disk passes the check, and gives its routes no new window. It has three copies again about a second sooner,
and the waits cannot be told apart.

What it gives up is rule 8's reason. After a renewal, nothing rests on the restarted disk. After a vouch, everything rests on a check that cannot see a
rollback smaller than what the peers last heard. The product takes that risk only while a second owner is in trouble too; the variant takes it at every
restart. A second of repair is not worth that.

The variant's first form (56127b9) served correctly, but `baton wait` waited five minutes for a renewal that never came.
