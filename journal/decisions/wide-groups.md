# Wide groups: the controller's part in coding

The controller had to choose a code, give a group its further slots, keep them apart as servers come and go, and know when it may give up on several members.
Unless a section says otherwise, the figures are counts from `go test -v ./internal/control -run 'Code|Wide|Shard'`, which runs the real controller over servers that only report.

## What the model lacked

The design's model of a group had six slots on six servers, and one fault at a time. A copy of it was changed in three ways:

- **Nine slots**, on 17 servers.
- **Shared slots.** At any time a holder may take on further slots, up to m, but never two of the first three. It must make, and keep, the shard of each.
- **Many faults.** The fault budget became the rule under test. After every step, each live blob must be readable without any one further server that the rule would let fail.

The proposed rule was "one holder of slots 0 to 2 in each epoch, and m members in all". A config does not keep its epochs, and with shared slots members are the wrong thing to count.
So the rule that was tested, and built as `Group.Survives`, counts slots: **take every slot that a faulty member has held since the last complete epoch. At most one may be for copies, and at most m in all.**
A slot has one holder in each epoch, so this implies the first half. It also lets successive holders of one slot die.

| Code | Shared slots | Many faults | Seeds | Failed |
|---|---|---|---|---|
| 5+4 | no | no | 100,000 | 0 |
| 5+4 | yes | no | 100,000 | 0 |
| 5+4 and 3+3 | no | yes | 100,000 each | 1, and 0 |
| 5+4, 6+3, 3+3 and 4+2 | yes | yes | 100,000 each | 0 |

The one lost nothing. The check for livelock counted shards that paused coders sent late, and the seed passes once it counts only other work.
Each clause is needed, and the model sees that within 10,000 seeds:

| Without it | Code | Failed |
|---|---|---|
| Two slots for copies may fail | 5+4 | 509 |
| One slot more than m may | 3+3 | 47 |
| Members are counted, and not their slots | 3+3 | 128 |
| Only their present slots are | 3+3 | 406 |
| A holder keeps only its first slot's shard | 5+4 | 4,562 |
| It makes only that one | 5+4 | 2,702 |

A zero is a random search's, and no proof. The changed model is not kept: `TestCoding` checks the same in the simulator, on the real code.

The first runs with shared slots did fail, in 14 seeds of 100,000, and each cause was in the model. It stored a server's shards as one, and skipped them all if one was there.
Its check for livelock counted each shard as a repeat. And a spare that booted during a give-up counted as healing. The first is a mistake that a holder could make too: one shard of a blob does not stand for the others.

**Two dead holders of copies still need `salvage`.** They may have acknowledged a blob to a writer with an old config, and nobody else can know. Two servers in different zones share such a group about as often as they share a route, which needs it too.

## When a group widens

| Way | Why not |
|---|---|
| At its creation | A group keeps its code for good. Servers join one by one, so a cluster of twelve would make 3+3 at its sixth server. Empty groups could no longer move for nothing, and an upgrade would need widening all the same. |
| At its first blob | The same, for a cluster that takes files while it is being set up. |
| When it has held blobs for half of `code-after` (built) | |

So there is one mechanism, for new clusters and upgraded ones. A new controller cannot know how long older groups have held blobs, and widens them at once.
The price: **a benchmark that is shorter than half of `code-after` sees no wide group**, so measure the steady state with a `code-after` of seconds.

A group with another code than the present one is closed, and new blobs go elsewhere. The code goes by the servers that are left, but the step to 5+4 counts the dead ones too. Otherwise one death among twelve would close every group.
The first version counted the dead throughout. On real processes, after two deaths in a zone of four, no group could widen and `wait --until coded` never returned.

## Rows

Placement knew triples. Rather than a second placer for nine slots, a wide group is a **row** of three slots for each triple, and the layout, the balancer and the plans treat each row as they treated a group.
One addition ranks a server for a slot: clashes among the holders of copies, then shards in its zone beyond one for each row, then its other slots in the group, then clashes in its row.

That order makes a zone that is short of servers double up, rather than spill into another zone. A spill would cost the survival of a zone, and doubling costs one of the spare servers. It also gives draining to three servers with no further code.
On 60 servers every row is a copyset.

- **Groups were widened in the order of their ids**, which is server by server. With 3+2 on six servers that left one 14% from even. Shuffled, each cluster of the test is within 8%.
- **Repair kept to the triples in use** at up to twice the burden, as for copies. On 60 servers 14 rebuilt a dead one, and the busiest did 30%. For rows of shards it now accepts a tenth more: 19 servers, and 8%. Such rows then leave the copysets sooner.
- **Planned space counts no shard that has yet to be made.** With every slot at its limit, 90 open slots would use up the bound on groups, and blobs that are never coded would find no open group at half a disk.
- **Spreading took several moves for one group**, since mending the copies' row can double up a row of shards. It now plans to the end first. `wait --until complete` returned between two batches of such moves, and now waits.
- **A redeploy's batch** had no two members of a group. On 60 servers nearly all pairs share a wide one, so a batch would have been one server. It may now take one slot for copies, and m - 1 in all.

## The other tests, with coding

With `code-after` at an hour, the tests on real processes see no shard. So the 44 that use six or more servers were run on two altered builds.
All passed when groups widened at their first blob. With a default `code-after` of 1 s, 39 of 43 passed (the storm was left out), and the other four failed only where they count a file's copies.
The soak on the lived-in fleet passed on that build too: two redeploys, a rebalance, a drain and a lost server, under load.

## Disk for each byte

Twelve servers on one 32-vCPU AMD EPYC VM with ext4, shared with other work, one run each. [Performance](../../docs/reference/performance.md#sizing) has the command.

| For each byte of files | 5+4 | 6+3 | Copies |
|---|---|---|---|
| The pieces | 1.80 | 1.50 | 3.00 |
| In whole pages, with the records | 1.88 | 1.57 | 3.03 |
| By `du`, less the empty cluster | 1.94 | 1.64 | 3.02 |
| By `du`, with it | 2.27 | 1.97 | 3.69 |

The goals were 1.95 and 1.65. An empty server takes 51 MB, which shows only because the files came to 1.9 GB, and 0.9 GB for copies. Nothing was deleted, so the only free pages are those that the copies left.
