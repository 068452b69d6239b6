# A full disk in a quorum

## The problem
A full server refused every batch with an inline body, whatever the batch was for. That looked harmless, since two other owners remained. But a server
that lacks a record is no use to a quorum. A read that hears from it and one other must write the record back, and a pull cannot end without the record.

- With one owner full and another dead, each small file written since the disk filled got 503, and so did any listing that met one.
- A move or a split could choose two full servers, since placement went by weight. The window never settled, and reads got 507.
- `status` counted copies by who was up, so it called such routes whole.

The simulator had full disks, but owed progress only under one fault at a time, and a full disk was that fault. A drill that adds a second one
(`go test ./internal/check/sim -run TestFullDisks`) failed in 20 of its first 100 seeds, with placement by free space already in place.

## Where a full server finds room for what reads need
| Option | Outcome |
|---|---|
| Take the bodies into the reserve | Rejected on arithmetic. The need is every small file written while the disk was full, which has no bound: 2,048 files of 16 KiB are the whole of the smallest reserve. Each renewal's pull would also spend it before any crash came. |
| Keep every record, without its body | Rejected on reasoning, and then shown by a script. A write that reached one owner spreads to the full one and replaces its good copy. If that one owner dies, the key cannot be read: `TestAFullServerKeepsNoRecordWhoseBodyOnlyOneServerHas`. |
| **Keep a record without its body once two other servers have shown the body; take the rest into the reserve** | Chosen. |

The third is the rule that blobs already obey: bytes on two servers before a record may travel alone. Repair runs all the time, so at a crash the records
that cannot be shown twice are those of the last moments, and the reserve holds them. A server that is asked for a body that it lacks borrows it from a
peer. The coordinator therefore still gets a body or a failure, and its rules did not change. The missing body is a want, which already keeps the floor
from rising, so the servers that hold it stay.

It costs a full server a second copy of each body over the network, to see that it is there, and one more hop when it is asked for one.

A write must then not start while only one owner has room. It used to reach that owner alone, end as indeterminate, and leave one more record for the reserve.

## Placement
Room is the lower of two figures: the free space, and the capacity less all that the server is due to hold. Subtracting planned bytes from the free space
would count a half-done copy twice. Weights still decide among servers with room, so that placement does not swing with each compaction.

No rule for reads makes a route with one usable owner store a file. So the controller replaces its full owners at once. Replacing the dead one instead would
give a window that cannot complete, as the full owner can fetch nothing.

## Wrong guesses
Three of the drill's first 2,000 seeds failed after the change, each with writes refused for over 15 s.

- *Wait 5 s before acting on an owner that is down, in case it is only restarting.* A disk that takes seconds to sync is down and up by turns, and was never down
  for that long (two seeds). The wait is gone. Moving a route off a full server is no waste, even if the other owner comes back.
- *A server that says it is full stays so for the length of a request.* One at the edge of its reserve found room again, while a write waited 10 s for the
  paused third owner (one seed). A query now asks the full owner again.

## What is left
A record still takes space. A server that stays full while its routes take new names uses up its reserve, and then stops keeping up with small files.
One full disk moves no route by itself: an alert fires, and `baton rebalance` does it.
