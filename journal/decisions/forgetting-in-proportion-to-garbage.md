# Forgetting costs in proportion to garbage, and marks cost nothing

## The problem
Rule 7, taken literally, has three costs that do not scale. These come from arithmetic, not from measurement.

- At a floor rise *every* server sets a mark, even one that holds nothing, atomically with applying the config. With 1,000 servers and
  200,000 routes renewed hourly, that is 200 million rows and 55,000 writes a second across the fleet, for nothing.
- The sweep looks at every blob, and finishing looks at every record: 100 million on each server for each renewal.
- Dropping a superseded blob needs to know that the newer record is confirmed, which no single owner can see.

## Choices
**A route with no state has the config's floor as its mark.** A server creates a route's state before it stores any record, and notes
the floor under which it holds them. Every decision first compares that with the newest config, under the owner's lock, and drops the
records if the floor has risen past a window that it did not finish. Nothing needs to be atomic with the config: a booting server
always has a config at least as new as any that it acted on. Jumping several floors by a snapshot is safe for the same reason as one:
a window completes only while it is the last, so only the final floor can be one that this server finished.

**The store keeps three small sets as it applies changes:** keys that lack bytes, blobs that no record names, and entries with a
tombstone or promise. Finishing and sweeping walk those.

**The reclaimer reads the key itself** to learn that a record is confirmed. The alternative was a message from the coordinator after each
commit. It saves about three quorum reads per overwritten blob, but it can be lost, so the sweep would need the read anyway; and a blob
must outlive its record by a grace period, for downloads under way, so the message would have to be stored. One mechanism won.

**Grace is an old snapshot.** The reclaimer takes the config and its log position, sleeps for `grace`, and acts on those. Configs are
immutable and share their structure, so this is one pointer, with no timestamp on any blob. The price is that garbage lives between one
and two grace periods.

## A detail that would have starved the floor
"It has all the bytes" is rarely true at any one instant on a busy route: a record often reaches the third owner just before its blob.
Finishing therefore ignores keys that began to lack bytes after the merge. Each key has then had its bytes at some moment since the
merge, which is all that the rule needs, since keys are independent.
