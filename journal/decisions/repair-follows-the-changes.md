# Repair's cost follows the changes

## The problem

Each second a server pinged its peers. If any entry had changed on one, it scanned every route that they shared: four decisions under the owners' locks for each, and a saved cursor every 10 s.
With 20,000 routes on a server, 20 PUTs a second cost it 30% of a core. With 100 servers, any change also made a server ping all of its peers.

## The rule

A ping names a place in the source's log, and the answer lists the buckets that have changed since. Only their routes are scanned.
Every other cursor passes over that stretch. That needs no fence: it is a fact about one run of the log, and a scan from either end shows the same.
A source that cannot tell, such as one of 0.4.0 or one with over 16,384 changes to read, sends no list, and all routes are scanned as before.

A server pings a peer each second only while a route that they share is changing, on either side. Otherwise it does so every 10 s.

| Option | Verdict |
|---|---|
| Leave the cursors of quiet routes where they are | The simplest, and safe. But a pull would then read ten minutes of log, or the whole route once the log was trimmed. |
| Move them at each ping | Each is then saved every 10 s, which is 2,000 writes a second. |
| **Move them once the source has had a change for each of them, or 8,192,** and before any use | Chosen. The cost is bounded by the changes. |
| Send digests with the ping, and skip the scan | Not built. That answer would need a scan's admission and its second check. |
| One watermark for each source, with no walk over its links | Not built. The walk takes no owner's lock and sends nothing. It is still in proportion to the routes. |

## Measurements

`baton-lab records quiet`, on three cores of a busy AMD EPYC VM, one run each. The figures are shares of a core for each server.

| | Before | After |
|---|---|---|
| Idle | 2.2% | 3.3% |
| 20 PUTs a second | 30.2% | 7.2% |

In a profile of the last figure, the walk over the links took 17%, or 1.3% of a core. That is what still grows with the routes, with the report of their loads (8%) and the search for old uploads (7%).

## Costs, and what is left

- A planned owner that its source does not follow hears of a quiet route's first change up to 10 s later. The pull makes up for it.
- After a restart or a split, a scan reads up to 8,192 more changes.
- **Repair still compares each digest.** A source cannot know that a commit reached the third owner, so somebody must look. The look hits the row cache, and now decodes only the ballots. Its gain was not measured by itself.

`TestRepairFollowsTheChanges` failed before. Four mutants break the rule.
