# Making the paths plain

After blobs left the routes, the code had grown by 42%, and a reader met four kinds of surprise: imports that pointed up, a controller of 43 files in which
every method could touch every field, a front end that was called back in the middle of a request, and words with two meanings. Erasure coding was about to be built on all four.
The aim was to remove them with no change in behaviour, and to shrink the product by 1,100 lines. The first was met. **The second was not: this work added about 700 lines.**

## How "no change" was checked
The simulator prints how many events its seeds ran, and any change in the order of calls or of random draws changes that number:

    go test ./internal/check/sim -run 'TestSeeds$' -seeds 100 -v | grep events

It was 5,820,980 both before and after the controller was split, and 5,951,285 both before and after `object` lost its callbacks (other work came between).
For the renames, the generated codecs were compared apart from the names. That could not show that `record.Position` is also stored as JSON, in a holder's list of lost disks,
where a renamed field would have been read as zero without an error. A search for JSON users found it, and the field keeps its old key.

## Imports
The commands' arguments and results went to `proto/api`. Their client stays in `ops/admin`, and the controller is handed its audit as a function. `inject` went to `sys`.
A test had held the code to the table in ARCHITECTURE.md, but the table itself allowed the upward imports. Now a second test holds the table to one order of layers.

## The controller
| Option | Why, or why not |
|---|---|
| Prefix the files' names | Costs nothing, and nothing stops groups from reading the routes' timers |
| An interface for each package's needs | Each would list most of the draft, and have one implementation |
| **One `core.Draft`, and a tracker and a draft for each subject** | Chosen. The compiler keeps `routes` and `groups` apart |

Those two had needed little of each other: the triples of servers that the routes use, which `core` counts, and the config. What joined them was four orders (drain, rebalance,
cancel and salvage), each of which did both jobs in one function. They now live in `orders`, and call one function on each side. A salvage plans both sides before it changes either.
The controller's tests stayed whole, since they drive it through its handler.

## The front end
`object` used to call `s3` back to describe a file, to pick a range, to grant memory, and to open a part. Now a write is `Stage`, then `Commit`, and a read is `Read`, then `Open`.
- When bytes cannot be had, `Open` reads the record again and returns `ErrReread`. The caller loops, since a newer version may need another range or fail a condition.
  The back-off and the deadline stay in `object`, where the simulator runs them. An iterator would have saved the loop, and hidden the same callback.
- A write's condition and "has the client gone?" are still functions. Both must run in the middle of the protocol. So is a Complete's choice of parts, which is repeated when a claim is lost.
- The fake backend had never called the third callback. So two tests of download memory had run with no read-ahead, unlike any real server. With it, a stalled download that has no
  spool keeps all its read-ahead memory, which at the smallest budget is a bucket's whole share. One test now asks for one blob at a time, and the other leaves room for exactly one more.

`object.Service` has the coordinator as a named field, and passes on the five calls that the front end needs.

## Format 1
A server chooses at boot how records map to bytes. Only a cluster with routes from format 1 reads through `format1`, and `object` no longer imports it.

In the record store, old chunks share segments with inline bodies, so compaction, scrubbing and erasing must keep them alive. A store of their own would have had to copy them at the
upgrade, which must serve within seconds on a nearly full disk. Never compacting a segment with chunks would have changed when space comes back. So a body now carries the row that points at it,
and those tasks no longer ask which kind it is. Outside `oldchunks.go`, what is left is the decoding of old frames and the step from one table to the next. The lane's files keep their name.

## Words
A **piece** is only what a holder stores: the record store has **bodies**. An **epoch** is only a group's: a store's log has **runs**.

## Why the code did not shrink
| Change | Lines |
|---|---|
| `proto/api` apart from its client | +209 |
| Six packages in place of one | +414 |
| Stage and commit, read and open | +113 |
| The record store, assertions, and the duplicates that were removed | about 0 |

Most of the first two is package clauses, imports and comments on names that are now exported. The guess had been that duplicates would pay for them. A search for runs of five lines
that are alike found almost only imports and constants, and a search for unused names found one function. Reading the controller, `object`, the record store and most of the commands found three small
repeats. What is long is long because it does more, so a real cut must drop behaviour. Moving the disk in memory (720 lines) to `check` would lower the count, and remove nothing.
