# The rule of quotas: durable holds and proven counts

**Problem.** Quotas had five known issues: three wrong answers and two needless 503s. Each earlier fix had added a guess, and two timers were behind them all.

- A write's room was [kept in two servers' memory for 3 s](claims-on-a-quota.md). A restart lost it while the record was still on its way.
- An owner's total was trusted once repair had had 5 s, and until then was [raised by digests of recent commits](../bugs/owners-that-missed-different-writes.md). That counted an overwrite as a new file, could not see a delete, and was wrong if repair took longer.

[The rules](../../docs/internals/quotas.md) now record the two facts that were guessed: who holds room, and which records a count lacks.

## Holding room

| Option | Why not, or why |
|---|---|
| The room goes in the key's promise | Every write beyond the allowance becomes a round, so plain saves of one key take turns, and readers wait for them. Rows, digests and merges change, so nothing works before format 5. Not built. |
| One conditional record for each bucket | All servers contend for one key, at two syncs a try. A dead server's lease still needs something that shuts its records out. Not built. |
| Holds in the owners' memory, without which they refuse the commit | One owner can take the record while the other two lose the hold. A count by those two misses it, and repair then spreads it. Not built. |
| One plain record for each server and bucket (chosen) | It has one writer, so there are no rounds, and concurrent writes share one sync. Fences, pulls and repair carry it, also those of 0.4.0. |

The earlier entry rejected a record because "a dead server's entry needs a clock to remove it anyway". It does not: a hold names the highest ballot that its write may use, and anybody can commit the key above that. The clock only says when it is polite to do so.

We first meant the hold to name the write's exact ballot, which needs no release. But the room would then be taken between a round's promise and its commit, where readers wait. A ceiling 2 s ahead lets the room be taken first.

The record is a tombstone because an owner of 0.4.0 would count a live one as a file, in a total that it stores.

## Counting

| Option | Why not, or why |
|---|---|
| Wait until an owner has merged another's log | Each count waits for a scan and a sync. There is none while a pull is held up, or when the two owners that are left cannot reach each other, or beside a stand-in, whose log nobody follows. Built, and kept only for owners of 0.4.0. |
| Add up a quorum's totals | It is a true bound in one round trip, but is twice too high. Kept as the first step. |
| Correct one owner's total by the keys that the others have changed since its cursors (chosen) | It is exact in three round trips with no sync, and needs only what a read needs. |

## What it costs

`go test -v -run TestTheCostOfAQuota ./internal/check/sim` counts the requests between servers for each PUT of 1,000 bytes. There are nine simulated servers, 12 writers and syncs of 1 ms. A commit is one synced write on one server.

| Bucket | Requests, old → new | Commits | Median, ms of fake time |
|---|---|---|---|
| No quota | 5.0 → 5.0 | 3.0 → 3.0 | 3.7 → 3.7 |
| Far from 1 GiB | 5.8 → 5.6 | 3.0 → 3.1 | 3.6 → 3.7 |
| Far from 10 MB | 7.0 → 7.4 | 3.0 → 3.6 | 3.7 → 3.9 |
| Far, but the file is larger than a server's share | 15.2 → 17.1 | 3.0 → 6.0 | 7.5 → 11.2 |
| The same, from empty to full | 16.4 → 19.0 | 3.0 → 6.0 | 7.5 → 12.5 |
| Full after 10 of the 240 PUTs | 9.0 → 13.1 | 0.1 → 0.6 | 3.9 → 10.0 |

Both designs refused exactly the 230 PUTs that did not fit, and gave no 503. So a write that must ask pays one more sync and half as much time again, and a refusal takes over twice as long.

On real processes, 12 clients sent 3,000 PUTs of 4 KiB to 96 keys of one bucket, through six servers. All ran on three cores of an AMD EPYC VM that other work kept busy, so the figures are only indicative. They are the cluster's CPU for each PUT, in three alternating runs. "Old" is `f375ef6`, so other changes are in the difference too.

| Quota | Old, µs | New, µs |
|---|---|---|
| None | 1,616, 1,593, 1,800 | 2,056, 1,556, 1,846 |
| 100 GiB | 1,690, 1,736, 1,736 | 1,770, 1,626, 2,130 |
| 2 MiB, so that every write asks | 3,270, 3,246, 4,323 | 5,016, 4,873, 4,730 |
| 400 KiB, 96% full | 4,230, 4,600, 4,090 | 7,350, 7,406, 7,280 |

`baton usage` of 4,004 buckets took 128 to 159 ms, and now takes 155 to 173.

It deleted `claims.go`, `keeper.go`, `unseen.go`, `owner/intake.go`, `owner/measure.go` and most of `usage.go`. **It is not shorter.** About 1,400 lines of the product went and 2,000 came. Of those, 400 are only for serving beside 0.4.0, and go with it.

## Wrong guesses, and what the tests found

- "A count that has merged a quorum is right." It can include a delete that only one owner has, while the other two still show the file. Such a key now counts at its largest, and a write that this keeps out reads the key, which settles it. `TestADeleteOnOneOwnerMakesNoRoom`
- "So a lone delete is recognised by the older value on another owner." Not if that owner missed the file, and the third is not heard: then a quorum's totals are both zero, and the file can still come back. A quorum sees every acknowledged *ballot*, but not every acknowledged *weight*. The quick bound now needs every owner, so it serves up to a third of a quota and not half. A count that misses an owner first reads the keys that are not confirmed. Each count waits up to 25 ms for that owner. `TestADeleteMakesNoRoomBesideAnOwnerThatMissedTheFile`
- "Exact counts of the routes add up to an exact count." They are taken at different instants, so the sum can have a deleted file and the one that took its room. `TestAFileThatMovesBetweenRoutesCountsOnce`
- A write that was refused kept its hold up for ever. The simulator showed it in its first seeds, as a tombstone that was never forgotten.
- An owner of 0.4.0 says what it has merged only after a pull, and a route's first window has none. A new server beside old owners gave 503 for a full bucket, until such routes were listed. `TestQuotasHoldWhileTwoReleasesServe`

In one rolling upgrade of six servers with moves, 24 clients made 16,000 writes to two full buckets and two that were three quarters full. No bucket was over its quota at any of seven pauses. Four writes got 503, all from servers of 0.4.0, which refuse a write that another has passed while it asks for room.

The simulator used to check quotas only in a calm cluster. `TestQuotas` now checks the bound at every acknowledgement in a storm, and every 403 against all that the bucket may have held during the call.

## Beside 0.4.0

Reading the rules showed that a new server which counts through old owners had two of the faults above. Scripts that hide what such owners cannot answer then reproduced both (`quotaformat4_test.go`).

- **A lone delete made room.** The base had merged the others' logs, but nobody had merged the base's. Its weight now counts only once a quorum has merged up to the head at which it was weighed. That is one more wait for a scan.
- **A file that moved between routes counted twice,** and a write that fitted got 403. The first fix let no split bucket refuse until format 5. `TestQuotasHoldWhileTwoReleasesServe` failed on it: a full bucket gave 503, and its usage stayed an estimate.
  Weighing twice proves nothing, since a file can move back. But an old owner answers a scan of its log for anybody. So a route now helps to refuse only if a quorum shows no change to it during the count.

Both cost something only until the format is 5, and only for a bucket beyond a third of its quota.

**What could not be ended.** A server of 0.4.0 still admits writes by its own rule, and as an owner it forgets a split bucket's holds with its own route's floor.

| Attempt | Result |
|---|---|
| New owners store an old server's holds, and answer its counts with proven ones | Built. It protects a write only if the old server happens to hear a new owner. |
| New owners refuse an old server's commits to a bucket with a quota | Not built. Every such write would fail from the day that two of its owners are upgraded, which breaks the promise of an upgrade under load. |
| The new controller takes quotas away from old servers, or sets them to nothing | Not built. All servers read one config, so that ends quotas, or all writes, for the length of the upgrade. |

No change can do better in general. At the start of an upgrade a write's server and all its owners run 0.4.0, and no line of this program sees the write.
