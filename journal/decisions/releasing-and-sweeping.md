# Freeing blobs: notes for the common case, and a sweep behind them

## The problem
While bytes lived with their records, each of three owners judged its own blobs, with one confirming read for each overwrite, four at a time.
That fell behind: 191 MiB of files grew to 1,568 MiB in 50 s of overwrites. Now that blobs live in groups, the server that sees a record replaced does not hold
its bytes, and the server that holds them sees no record. Somebody must tell the holders, and `erase-within` needs that to be certain.

## The design
An owner writes a **note** in the same index change that displaces a record with blobs. Notes sort by age and belong to no route. One loop takes those
that have waited out `grace`, asks each owner about a whole page of them in one message, and sends each member one message of drops. The sweep only tests
pieces and writes notes, so there is one path that drops, waits for downloads and retries. [The manual](../../docs/internals/bytes.md#the-rules) has the rules.

| Choice | Instead of | Why |
|---|---|---|
| The owners note | The writer releases what its query saw | A writer can die, and does not see a concurrent write that loses to it. |
| One owner acts, and tells the other two | All three act | See the counts below. |
| The others are told only once every member has answered | Telling them at the verdict | While a member is down the note would rest on one disk. The price is three notes for each blob of that member's groups. |
| A retry goes to every member again | Only to the one that was silent | When it returns, repair copies its dead blob back to the others. |
| A download holds its file, on the key's owners | Holds on each blob, at its holders | A 5 GiB file would need 15,000 holds for each renewal. This needs three, and the answer comes with the confirming query. |
| A draining server gives its notes away | The drain waits for them | That would add `grace` to every drain, and a member that is down could hold it up. |
| The first pass of the sweep goes in order of arrival | In order of id, and so of era | A dead blob that repair brings back has an old id, and only the slow pass would meet it. |
| A piece that the sweep cannot decide becomes a note | The cursor waits for it | With thousands of routes, some are always in mid-renewal. |

Only the second row was built both ways. The others were argued, and the tests in `release_test.go` and `sweep_test.go` of the simulator play the cases.

## Numbers
The owner in charge was [later removed](sweeping-again.md#every-owner-releases), with this test and its mutant. They are in 3784797.

In the simulator, 60 overwrites of one key (`go test ./internal/check/sim -run OneOwnerReleases`). Calls that a server makes to itself are not counted.

| | Questions | Messages that carry them | Drops | Reads of single keys |
|---|---|---|---|---|
| One owner acts | 120 | 12 | 174 | 0 |
| All three act (the mutant `every-owner-releases`) | 360 | 24 | 513 | 0 |

On real processes, four servers on a 32-vCPU AMD EPYC VM that other work shared, with `grace=1s` (`go test ./test -run DiskUseGoesFlat -v`): four writers overwrote
19 MiB of 300 KiB files, 3,811 MiB in 30 s. From the sixth second on, the four disks together held between 1,080 and 1,480 MiB, rising and falling with the rate of writes.
That is three copies of under three seconds of writes.

## What was nearly missed
- **A file replaced during a pull.** New owners can get the overwrite before the record that it replaces. A pull fetched only higher versions, and the old owners
  never see the overwrite, so nobody wrote a note. A new owner now also fetches a lower record if its own was written under the new window.
- **A forgotten tombstone.** A note that waits long, for a download or a server, can outlive the tombstone above it. The key then shows no record, which proves nothing
  under rule B4. Such a note takes the sweep's test.
- **Waiting out `grace` before a mark.** The first plan had the sweep act on a config that was `grace` old, as tombstones do. But the sweep must ask under the floor itself,
  and with `renew-every` below `grace` the next window has always opened by then. The owners now refuse a mark until their floor is `grace` or a quarter of the renewal period old.
- **No `grace` on a full disk, and no cut download.** Both hold only if a hold arrives before any release can. So no replaced file goes in under 2 s, and an owner that
  has had its route for less than that does not vouch that nothing is held.
- **A slow clock stopped a server's sweep.** To save messages, the sweep skipped a floor that was too young by its window's start. Under frequent renewals, a server whose
  clock was behind found every floor too young. One seed in about 800 ended with a blob left over. It now pauses a route after a refusal, by its own monotonic clock.
- **A note that was tried once in a renewal period.** The sweep's test can be had only from a floor's rise to the next window, which is short while a route keeps moving.
  Under `erase-within=24s`, with moves ordered about every 1.3 s, such notes stayed for up to 37 s, and status said that erasing was late after three runs of five.
  Notes are now tried eight times in a floor's longest life, and it said so after none of four. The default is not affected. The test is `TestANoteFindsTheShortTimesInWhichItCanBeTested`.
