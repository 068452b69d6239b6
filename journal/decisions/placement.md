# Placement over copysets

**Problem.** Owners should span zones and be even, and each server should share routes with about 20 others: enough to spread its repair, and few enough
that two dead servers seldom have a route in common.

Ten shuffles of each zone are dealt into triples. A new route takes the least loaded server, and then one of its ten triples.

**A wrong guess.** Taking the lightest triple looked best, and it passed a test that only had an upper limit on peers. The printed figures showed 2.0 peers:
ties went to the first shuffle, which by itself is perfectly even, so the other nine were never used. The test now has a lower limit too.
The 999 servers and 20,000 routes of `go test -v -run PlacementIsEven ./internal/control`, with `copysetChoices` varied:

| choice of triple | routes a server | mean peers |
|---|---|---|
| the lightest of all ten | 60 to 61 | 2.0 |
| one at random | 59 to 68 | 19.7 |
| the lighter of two | 59 to 63 | 19.7 |
| the lightest of three (chosen) | 59 to 62 | 19.7 |

The same test found 10 servers in 5 zones at 250 to 334 routes each, when every shuffle took the zones in one order. With the zones shuffled too, and the random choice, it is 299 to 301.

**Known drift.** Replacing one owner cannot land on another triple. The newcomer is a peer of an owner that stays, but seldom of both. After one
owner of every route was replaced, mean peers rose from 19.7 to 53 on 999 servers, and from 15.8 to 39.6 on 60. Replacing all three puts a route back on a triple.
Moves now hold that drift back: see `sixty-servers.md`.
