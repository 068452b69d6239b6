# An overload must not feed itself

**Problem.** With 250 servers on 10 cores, [the order for a move of 5,000 routes timed out](connections-that-follow-use.md), the controller changed, and 43 of 8,082 calls failed.

All runs below are `taskset -c CORES baton demo --servers 250 --rate 500`, once each, on a 32-vCPU AMD EPYC VM whose other cores were busy with other work.

## Finding it

On 10 cores the same code now failed no call. But calls waited 8 s after the order, and the controller found a server down 340 times. So 10 cores are the edge, and the neighbours decide on which side a run falls.
On 6 cores it fell over just as before, and stayed there until the load was ended.

The first guess was handshakes again: the move gives each server about 130 new peers, at over a millisecond for each. But `perf record -g` on those cores showed them at only 8%, and S3's handlers at 5%.
The rest was flat: small messages, their system calls, and waking up. The logs had 21,600 failed scans. Every cause was of one kind. **A timer sent a message whether or not the last had been answered, and a late answer caused more messages.**

| What | How it fed the overload |
|---|---|
| Each source of a move has a task, which scans and pings it | All began within 3 s. A scan that took 2 s was thrown away and sent again. A ping that timed out made the next ten times as soon. |
| A peer that owes an answer for 50 ms is pinged | Every peer did. |
| A checkup pings three neighbours, and sorts all peers to find them | It was 13% of the CPU with no move at all. |
| A report has 400 ms | After that the server sent a whole report, through another member, and asked a new peer for the time. That report did not count as a heartbeat. |
| A server is down after 1.5 s | Every server was, in turn. |

The control member was one process among 250, with its equal share of the cores. Raft's heartbeats probably waited behind the reports, which would explain the elections.

## The rule

The slower the answers, the fewer the calls.

- **A server with over 32 sources has two scans or pings under way** (`handover/turns.go`), pulls first. A turn lapses after four times the usual wait, so a silent zone holds up nobody for long. A settled server has about twenty sources, and takes no turns.
- **A peer is pinged once it is later than calls usually are,** by the measure that hedging keeps.
- **A checkup pings one neighbour.** It asks two more after 5 ms, unless its peers are as slow as it is.
- **A report's timeout is 16 times the usual answer,** and reports are spaced out while that is over 50 ms (`cadence.go`). Only answers that came count, so a dead controller is left after 400 ms as before.
- **A server stays up for five of the fleet's median gaps** between reports, up to 10 s. A dead server leaves its last gap behind, so a lost zone is noticed after 1.5 s as before.

| Cores | Code | Failed calls | Failed attempts | p50 | Longest | Found down | Controllers | The move |
|---|---|---|---|---|---|---|---|---|
| 6 | Before | 1 | 1,060 | 8.2 s | 33 s | 678 | 5 | Its order got no answer |
| 6 | After | 0 | 85 | 0.46 s | 6.0 s | 64, of which 58 at the start | 1 | Complete after 32 s |
| 10 | Before | 0 | 190 | 68 ms | 8.1 s | 340 | 1 | Complete after 14.5 s |
| 10 | After | 0 | 69 | 195 ms | 11.7 s | 9 | 1 | Complete after 32 s |

Of those 85 attempts, 52 went to the server that the demo kills. The two rows for 10 cores do not compare well: during the second, the simulator and other tests filled the whole machine.
So it is not known how much of the slower move is the price of the turns. The five changes were measured only together.

## A report that could never arrive

Six servers with 400,000 buckets were restarted on 4 cores (`baton bench --buckets 400000 --keys 1 --preload 0 --rate 1`, then `baton up` again).
All six counted as down for as long as they were watched. A third of the members' CPU went to reports: each told the loads of 200,000 routes, took over 400 ms, and was sent again. A report now tells of 8,192 routes at most, and the next follows at once.

## Founders that fenced each other

On a busier machine the same restart, on 6 cores, never ended. Replaying the config took a member over 5 s, which is also how long the second member leaves the founding to the first.
So the others fenced each epoch just after the first had begun it, and its controller gave way within two seconds. A member now waits for five times its own inquiry, if that is longer.
In one run with that rule there was one controller, and all routes were complete after 128 s. Two members still founded at once, since one had missed the other in its poll. The loser joined 24 s later.

**That restart is still not good.** In other runs servers counted as down for 15 to 30 s, and `baton wait` had no answer when it gave up after 75 s.
Stack dumps found five of the six reporters in `Owner.Backups`, which walks all routes twice for each report while a disk is in doubt. A salvage relies on that list being whole, so it was left alone.
`status` walks all routes too, and the client asks again after 3 s. That is the likely cause of its timeouts, and was not shown.

## Rejected on reasoning

- **Doubling a report's timeout after each failure.** A new controller gives the servers 1.5 s to find it, and they would be waiting for the old one.
- **Judging by the median silence.** It is endless once most servers are dead.
- **A rate for scans, in place of turns.** No one rate suits both 4% of a core and eight cores.
- **Giving the demo's control members a higher priority.** It would hide the fault.

**Cost.** The turns are a new mechanism of 130 lines, and replace none. The simulator's clusters are too small to take them; to the protocol they are only a slow network.
Under overload a dead server gets stand-ins up to 8.5 s later.

**What is left** is real work: handshakes are now 19% of the profile. A server that starts to run late is still found down before the fleet's gaps have grown.
