# Redeploys and resumed downloads in the simulator

## The problem
The proof that a server may be stopped had run only on real processes with few faults, and against fake servers in the controller's tests.
Simulated downloads were mostly of one chunk and were read at once, so none ever had to ask for a chunk again.

## How to check "safe to stop"
| Option | Outcome |
|---|---|
| Stop the server, add one fault, and read every key | Kept for the drill, where it checks waits. For safety it tries one fault at one moment. |
| Take a cleared server for gone in the invariants | Chosen. From the config change that clears it, every quorum is tried with each other server destroyed, every 25 ms while disks change. |

Redeploys and downloads have seeds of their own. A storm that holds repair back lets no proof succeed, and files of several MiB make a seed
several times dearer, so either would have thinned out the ordinary seeds.

## What it found
**One failed write could stop a redeploy for good** (seed 25 of the first 100). The write's record was on the lender alone, and the loan's pulls
missed it. A lender is a planned owner, from which an owner takes nothing: it stops its cursor at the record until a floor drops it.
But no floor rises during a loan, and the proof waits for that cursor. The owners also scanned the lender ten times a second for as long as the loan lasted.

- *Leave the lender's log out of the proof* (reasoned about). A slow third owner could still pull the record, after the proof, with one of its two copies on the
  stopped server. The scanning would go on too.
- *Let a loan's owners take the record* (chosen). The rule protects finishing, and nobody finishes a loan.

**A new bucket could be given to a stopped server.** Placement accepts one owner that is down if its zone has no other, and took a resting server
for one that is down. The bucket then had no owner to spare, though the docs said that a lent server gets no new buckets. With four servers in
three zones, that is two turns of every redeploy.

- *Refuse the bucket until the turn ends.* A redeploy must fail no request.
- *Put two owners in one zone.* Nothing but a rebalance would ever separate them.
- *Create it on the right owners and lend it at once.* The first window would be open, and consulted, until the loan had settled.
- *Create it with a stand-in, and plan the move to the right owners* (chosen). The redeploy already holds such a plan until the turn ends.

6,000 seeds without a mutant had not met this. It came up as a "catch" of the mutant that ignores the owners' logs, in a seed that passed without the
mutant, and only because the mutant had changed the timing. What gave it away was the kind of failure: that mutant can lose bytes, but not a value.
So read the failure of a new mutant before trusting it. That mutant has a script now, as has the one that keeps a proof across a boot, which 600 seeds missed.

Downloads showed no fault. The routing client's own resume needs HTTP and real timers, so it stays outside the simulator. Its test is held to a mutant
that drops `If-Match`.
