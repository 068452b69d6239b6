# Keeping to few triples as a cluster grows

**Problem.** Every triple of servers that holds a route or a group is one more way for three failures to lose data. After sixty servers gained three, groups took the count from 291 to 343,
and 1,000 more buckets took it to 513. The test allowed groups to add a quarter.

These are the triples in use by routes and groups together, and in brackets by routes alone (`go test -v -run Sixty ./internal/control`). Each row includes the ones above it. Runs differ by a few percent.

| | After a replacement | After three more servers and a `rebalance` | After 1,000 more buckets |
|---|---|---|---|
| Before | 257 (257) | 349 (295) | 518 (491) |
| Copysets that outlast a join | 256 (256) | 327 (285) | 345 (324) |
| Slots first, and routes after them, both to triples in use | 256 to 260 | 303 to 316 (297 to 316) | 321 to 334 |
| A route's successor may have a tenth more burden, to keep to a triple in use | 207 to 209 | 262 to 270 (259 to 266) | 281 to 283 |

**Copysets** were dealt afresh at each join. Now a joining server swaps places with a random one in each of the ten decks, so its triples are old ones with one member replaced. Those are also the triples that moving one slot can reach.

**The ratio can be gamed.** In the third row groups add next to nothing, but only because routes have spread to their triples: the total was still above the 291 of routes alone. So the test now bounds the total too.

**The balancer** moved one slot at a time, so it could seldom land on a triple in use. It now also moves two or three slots of an item, if each of those moves helps. It begins new triples in batches of 1, 2, 4 and so on,
and fills those in use between them. It still copies at most 1.13 times the least possible in `TestAddingAServerMovesLittleAndLeavesDisksEven`.

**What failed.**

- Letting a successor have twice the burden gave 200 triples after the replacement. But a small zone was left uneven: a half more already gave one of three servers 72 routes of 240.
- The first version looked at every route in every pass. For 999 servers and 200,000 routes it took 133 s, against 10 s before, and the controller does nothing else meanwhile. Working on all the routes of a triple at once,
  and passing over pairs of servers that are near even, brought that to 4 s (a 32-vCPU AMD EPYC VM, shared with other work).
- Ties now go by the order in which triples were offered, and one caller ranged over a map. The simulator's check that a seed replays exactly found it.

Groups still add up to 2% to the routes' triples, so the goal of none is missed by that much.
