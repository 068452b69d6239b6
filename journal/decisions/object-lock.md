# Object lock

An admin's key could remove any version, so legal holds, retention and backup tools that demand a lock had no workaround. 38 of ceph/s3-tests' 39 cases for it failed.
The danger was in the crossings: a version can be removed by a client, DeleteObjects, a rule, a suspended save and a standby's worker, and each had its own condition. [The rules](../../docs/internals/versions.md#locks) are K1 to K5.

## Where a lock is kept

| Option | Verdict |
|---|---|
| A stored header, changed as tags are | Chosen. Rules T1 to T4 already order such a change against saves, removals and late writes, and the feed, repair and the standby carry it. No record's format changes. |
| A field and a kind of write of its own | It would repeat those four rules. |
| A list of locked ids in the head | The round would need no row, but a head would grow with its key's history. |

Two shortcuts of tags are wrong for locks. A change of tags may be put unseen just before a later one, or just before its version's removal. A hold that is acknowledged so holds nothing, since the later change has kept the lock that it found. The mutants `k2-hidden-by-tags` and `k2-held-for-an-instant` put each back.

## Who reads the rows

The judge is in `coord`, just before a head is proposed, so a new remover cannot forget it. It must read each noncurrent version's row under the round's promise.

| Option | Verdict |
|---|---|
| Always | Every removal in every versioned bucket would read its rows twice, and hold its key's turn meanwhile. |
| If the head says that it has locks | A head that loses leaves its row and not its flag. A reader could see a hold that a removal ignores. |
| If the bucket has object lock | Chosen. It needs a fence against a server with an older config, so turning it on renews the routes. The same fence makes a new default exact. |

## When a retention ends

| Option | Verdict |
|---|---|
| By the cluster's time | A jump ends it. |
| As `upload-expiry`, which overlooks jumps of three ticks | A jump ends a retention half an hour early, and a short one at once. |
| As a rule's `Date`, by the calendar's last step | Always up to ten minutes late. Clients wait for the date, and then delete. |
| By the calendar, counted on by each server's monotonic clock | Chosen. |

The first version of the last was late by the time that a step takes to reach a server, and two of ceph's cases could not clean up. So the count is taken to be one second further on.
The calendar loses up to ten minutes at each change of controller, and a retention lasts that much longer. At three redeploys a day, that is an estimated 1%. A controller that stepped the calendar as it stops would end most of it.
Extending a retention keeps the later count. Otherwise a clock that is ahead could "extend" it to a second from now.

## The standby

A standby may never see a hold lifted, only that the version has gone. So it cannot judge by its copy's lock, and must follow an intact source. After `standby accept`, though, a loss looks the same.

- Keeping every locked version from before an accepted break would ignore each later bypass, for ever.
- Counting a kept lock as a debt would stop the resolved time until the retention ends, and with it every switch.
- Chosen: a key is unproven until the source has all of its locks again. The head's `CopiedAfter` already dates the last comparison, and now stays behind while a lock is kept.

The cost is that a lock which was rightly lifted during a break is kept too. A bucket that has such a lock, and that the source then deletes, does stop the resolved time.

## Checks

A model wrote them all.

| Check | Result |
|---|---|
| ceph/s3-tests, `-k object_lock`, set up [as before](a-review-of-outcomes-and-turns.md#cephs3-tests) | 39 of 39 at a server, through a gateway, and through a gateway of 0.6.0 |
| Its 395 cases that passed before, one of which is among those | All pass. The others were not run again. |
| boto3 for 45 s against six servers and a gateway, through 11 moves of all three owners: a hold against a removal | 1,095 races: the hold won 705 and the removal 390, never both. Two holds that lost got 500. |
| In that run, a hold, a retention and tags at once on one version | 1,095 times, and no acknowledged change was missing. 13 calls got 500, by rule K2. |
| `TestLocks` | It catches the mutant that judges only before the round. A third of its seeds have crowds of saves that share rounds. |

The cost of a lock to a save or a removal was not timed.

## Details that the manual leaves out

These hold at format 7, and go with [reference/s3.md](../../docs/reference/s3.md).

| Call | Gets |
|---|---|
| Removing a locked version, shortening a retention, or changing its mode | 403 `AccessDenied`. DeleteObjects names that version, and deletes the rest. |
| A lock in a bucket without object lock | 400 `InvalidRequest` |
| A date that has passed | 400 `InvalidArgument` |
| A default of under a day or over 100 years | 400 `InvalidRetentionPeriod` |
| Turning object lock on without versioning, or before format 7. Suspending versioning afterwards. | 409 `InvalidBucketState` |
| Reading a retention or a hold that was never set | 404 `NoSuchObjectLockConfiguration` |
