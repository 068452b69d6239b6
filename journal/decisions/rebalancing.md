# Rebalancing and splits

**Problem.** Adding a server should copy at most 1.2 times the least possible, and leave servers within 5% of even. New buckets are placed by count,
which says little about bytes: with log-normal route sizes (σ = 2), servers ended 20% to 119% from even.

**Chosen: dues first, then moves that fit.** Each server's due comes from its weight, capped by what its zone may hold. A place of a route moves only if the giver
stays above its due less 1.5% and the taker below its due plus 1.5%. So nothing is moved twice. Two options were only reasoned about. Hashing routes to servers
cannot see sizes. Repeating "fullest gives to emptiest" has no bound on what it copies.

Worst of three seeds of `go test -v -run AddingAServer ./internal/control` (the first case needs its sizes put into the test's table):

| version | 300 servers in 3 zones, 30,000 routes | 8 servers in 2 zones, 1,000 routes |
|---|---|---|
| routes in copyset order only | copied 1.18, left 9.9% | 1.06, 5.1% |
| large routes first | 0.99, 1.5% | 1.05, 5.1% |
| a stuck server may give to one that is already even | not run | 1.07, 4.0%, and a second rebalance copied 0.11 more |
| and then level again (chosen) | 0.99, 1.5% | 1.17, 1.5% |

**A wrong guess.** Going through routes in copyset order, to spare the taker new peers, seemed harmless to evenness. But a full server could give away its small routes
first, and be left with large ones that fitted nowhere. With two zones there was another cause: one server was its zone's only owner of every route that it had,
so none could go to the other zone. Its bytes must pass through a neighbour, which is why that case copies the most.

**Peers.** Moves that add no peer are tried first, then one, then two. The busiest server ended with 24 peers of 60 servers (40,000 routes), and 54 of 300.
That is above the 20 of new buckets, and nothing brings it down again.

**On real processes** (32-vCPU AMD EPYC VM, one virtio disk, ext4, heavily shared): `baton up`, `baton bench --buckets 300 --keys 20 --size 200KB --tail 1.5 --keep`,
`baton rebalance`, a seventh server, and `baton rebalance` again. It copied 405 MB where an even share was 409 MB, and left the zone's live bytes at 412, 409 and 405 MB.
The two givers still used 550 and 540 MB of disk 28 s later. Evenness of disks therefore also depends on compaction, which rests below 1.32 times the live bytes.

**Splits.** The halves take new ids, so that no late report about the parent can be credited to a half. Plans remember spans of hashes rather than ids, which lets
`cancel` and hand-backs follow a route through any number of splits without rewriting a plan.

A route's size was first the highest of its owners' estimates. In a quiet cluster with `split-bytes=8MiB`, a rebalance then raised the total from 252 to 276 MiB and split
four routes: a store counts by bucket, and still counts a route that it has dropped until that is erased. The size is now the middle estimate, and must stay high for 5 s.

**Starving the floor.** Only a route's last window can complete, so moves that come faster than they complete keep the floor down for ever. Letting an earlier window
complete would change rule 7, so it was not tried. The controller holds its own splits until a route is calm, and an operator's moves once the chain passes 32 windows.
