# A route needs room for its records

**Problem.** When blobs left the routes, placement still charged a route its files' bytes, against the first disk alone. With 300 KB files, a `move` was refused from 46% full,
and from 18% on servers with four disks. Drains, splits and the replacement of a dead server stopped with it. Every test of these had run on nearly empty servers.

**What a route takes.** The record store summed only files' sizes for each bucket. These ways to get the records' size were considered, and the last was built:

| Way | Why not |
|---|---|
| Charge each file up to 16 KiB, the most that a record holds | It needs no new count, but a 300 KB file would count for about 60 times what its record takes. |
| Scale that by the record store's size on disk | It is right for a server and wrong for a route: a bucket of 4 KB files would count for less than one of 300 KB files. |
| Count 256 bytes for each record, plus its inline body | |

Sums that an older format stored have no such count, and reading 100 million records would hold up the start. Such a bucket is taken to be all inline if its average file would be,
and otherwise to have no inline body. The sum is kept between those two ends, so it reaches zero with the last record. A bucket of mixed sizes stays misjudged on that server until it moves away.

**What still goes by files' bytes.** `split-bytes`, the `LIVE` column and what `salvage` says is at stake. Clusters have stored 64 GiB as `split-bytes`, which in records would be 270 million files to a route.

**A second fault hid the first.** `wait --until complete` waited for a dead server only while it held a slot. Once the slots had moved, it reported all well, with the routes on two owners.

**The test** is `TestEveryOrderGoesThroughOnALivedInFleet`: the real controller over 18 servers that only report, with three unequal disks each, grown from nine, 75% full and never rebalanced.
Its first version had 60 buckets of 225 GiB, which split by themselves and spoiled every count. `rebalance` needed no change for such a fleet: it moves 0.99 to 1.00 times the least possible, and leaves servers
within 1.5% of even (`go test -v -run EvensOutALivedIn ./internal/control`).

**Left as it was.** A zone of four servers at 75% has no room for the slots of one of them. A drain or a replacement then fills that zone, and puts the rest in another.
