# A change feed from the logs that exist

## The problem

An app could learn of a new file only by listing its bucket, which may hold two billion. A second site has the same need, and one more: it must be able to say "I have every write from before this time".
The rules are in [the manual](../../docs/internals/changes.md). They had held in a model of one route, with no splits, rounds, vouching, salvage or versions.

A queue that writers fill would cost a sync, and lose events in a crash. `Scan` has its cursors by route, and reads each moved route whole. Neither was built.

## What the model left open

**A baseline for each route** would put 40,000 entries in every checkpoint. But only two things are asked of a baseline: whether it is at least some floor, and which gaps came before it. So a route records the config versions at which its floors rose (`FloorAt`, `HeldFrom`), and a baseline is "the floor as of config V, past gap G". Routes that keep up then share one, and the checkpoint holds stretches of the key space: one for 1,000 buckets, and three with one route behind. Splits inherit with no code.
One baseline with a list of exceptions was considered first. A single long loan would have held the common one back for ever.

**A new consumer must resync**, so a thumbnailer would begin by listing everything, which is what it was to be spared. Skipping that listing is unsound: changes can be missed before the first baseline. A consumer that wants only later writes has missed nothing before the heads, so it starts there with no gap (`FromNow`).

**A resync for want of a page.** As modelled, one owner with a gap and one whose log has another page cost a resync. The baseline now waits for the page. Waiting is always safe.

**A salvage** takes files away and logs nothing. A route is behind while a window is written off, and its next floor makes every consumer resync.

**A forgotten delete** has no origin to use as its sequencer. It gets the step after the highest hint that a floor has passed. The floor's own window would not do: a write that crosses a boundary keeps a ballot from the window before, so its event would sort below the delete.

**A deleted bucket** takes its name out of the config, usually just after its last deletes. So changes carry ids, a pass names each bucket once, and `baton events` keeps the names.

**Lines of format 4** have no stamp. "Zero means no hint" would pass over them unseen, so the row says `NoHint`, and an old line is a hint with its route's last window as stamp.

**A read can show a record before the log's head has passed it**, since the index is committed first. A request for hints therefore waits for a barrier, which costs no sync. This was found by reading: the simulator cannot see it.

## How it is checked

A resolved time T claims that what the consumer has of a key was its value at some instant since T. That is a read from T until now, so the simulator adds it to the history, and the existing checker judges it. It also checks that a file's sequencer is above all that its key has had, and that every route resolves in the end.
Comparing ballots was the first idea, and fails: a round raises a record's ballot and keeps its origin.

    go test ./internal/check/sim -run 'TestFeed$' -seeds 300
    go test ./internal/check/sim -tags mutants -run 'MutantsAreCaught/^(f[1-6]|feed)-'

300 seeds found no fault, in 153 s of one core. Of the first 100, 40 had a gap, 37 kept a hint open and 37 resynced after having resolved.
Six of the 26 mutants outlived their first scripts. In five, repair gave the third owner the lone record, and so a fresh hint. In the sixth, the consumer never had the baseline that the mutant raises.

The first test on processes expected no event for a file from before the follower began, and timed out after a move. By F1 the new owner logs a hint for all that is stamped since the floor, so a move repeats up to an hour of events. The test now expects that only before the move.

## What it costs

It deletes no code. A log line gains a flag and a stamp, and a journal frame a floor. A pass sends one request to the controller and one to each server, and reads each changed key. It also judges every route of its scope in memory: 4.1 ms for 40,000 buckets, on one core of a shared AMD EPYC (`go test ./internal/server/changes -bench .`).

### Under the main job's mix

Six servers, their control members, the generator and the follower shared four cores of a busy AMD EPYC, with their data in memory. The three rows took turns, three times.

    baton up --set grace=2s
    baton bench --buckets 200 --keys 5 --size 300KB --puts 0.22 --deletes 0 --heads 0 --lists 0 --new-keys 0 --rate 400 --duration 20s --keep

| | Server CPU for each call, µs | p99, ms | p99.9, ms |
|---|---|---|---|
| No feed (1ea898c5) | 2,953, 2,800, 2,839 | 8.6, 7.7, 9.0 | 12, 11, 13 |
| The feed, unused (e5d69923) | 2,852, 2,724, 2,702 | 8.1, 6.9, 10.3 | 11, 9, 22 |
| `baton events` follows every bucket | 2,860, 2,935, 2,956 | 7.3, 8.6, 8.4 | 20, 25, 13 |

No call failed. Unused, the feed has no cost that these runs can see. A follower adds 0 to 9% to the servers' CPU, and took 0.2 s of CPU itself for 2,650 events.
Its median p99.9 is 1.8 times as long, where a standby's goal is 1.2. But that is the eighth slowest call of a short run, and the ranges overlap, so the goal is neither shown nor refuted.

## The review

A reviewer who had not written it ran it again. `TestFeed` passes on its quick seeds, and all 26 mutants are caught. The first three rows are one run each of a throwaway test on processes, on three cores of a busy machine.

| Check | Result |
|---|---|
| From acknowledgement to webhook: 5,000 PUTs of 4 KiB at 500 a second, four servers | Median 113 ms, p99 243 ms, longest 287 ms, none missed. The goal is a p99 under 1 s. The follower pauses for 200 ms between passes |
| Each resolved time against all that was acknowledged before it: five servers, a plain and a versioned bucket, a restart, a lost disk, three moves, and a server down for 15 s | None of 10,093 writes and deletes was missing. No route was behind in any of 535 passes, so this never tried the rules that hold a resolved time back |
| The thumbnailer, with a team's key | It makes and removes the thumbnail of `a b+é.png`. It now hands boto3 its endpoint, since Debian's 1.26 is older than `AWS_ENDPOINT_URL` |
| The two red tests of `internal/s3` | They pass, with bodies that name forbidden files |

## The test that held it back

    go test ./internal/check/sim -v -run TestWithNoStallAConditionalWriteLearnsItsOutcome

| Tree | Won | Lost | Deleted | Outcome hidden by a later write |
|---|---|---|---|---|
| 8296373d | 17,100 | 41,086 | 19,228 | 0 |
| The same with the feed | 16,933 | 40,502 | 19,467 | 1 |

That test runs no pass. So the feed shifts the simulator's course even when nobody uses it, and what shifts it has not been found.
The failure was [an older bug](../bugs/a-turn-lost-at-a-boundary.md), which shows in one of 48 schedules. The feed was held back until that was traced and mended.

## The checks before it was merged

| Check | Result |
|---|---|
| CI's step `simulator`, and 1,500 of `TestSeeds` | Passed |
| All mutants | Two older ones still applied, but no longer compiled beside the feed. That failed 339 which share a build. `mutants-apply` cannot see this, and `mutants-compile` can. Once they were mended, all 582 were caught |
| `split-forgets-the-fence` | Only seed 7,525 of its 15,000 caught it, after 448 s, so the next shift might have let it live. It now names a test of the owner, which always catches it |
| `TestRollingUpgradeFromTheLastRelease` | "Servers first" passed. The other two orders timed out, on four cores of a machine with a load of over 200. All their servers and their controller still ran 0.4.0, and calls waited for 20 s. Each passed when it was run by itself |
| 789 seeds of `TestFeed`, of which CI runs 200 | Seed 784 failed the simulator's check of floors, at b4198fde |

Seed 784 is a false alarm, and needs no feed. Two planned owners had copied a file whose ballot is from window 4, but which was sent again with stamp 5. A tombstone with stamp 4 replaced it, and window 5 became the floor.
Both servers drop the whole route as they apply that floor, whatever its stamps. The simulator's `leftover` expects that only of records that are stamped before the floor. If it goes by the ballot's window instead, the seed passes every other check.
That change is not committed, since it relaxes a check, and the mutants have not been run against it.

### A read that trusted a lineage too far

Merging encryption shifted the schedule again, and seed 57 of `TestVersions` failed the check `value`, at dcba14ca. A GET had returned a head under the ballot of a round that committed it again, and no quorum had that ballot.
[Rule V13](../../docs/internals/versions.md) takes a later head's lineage for proof. But a lineage names origins, so it proves the value and not the round. The client got the right file and version. A round that changes tags keeps the origin too, so such a read might show tags that then lose. That was not tried.
The read now remembers only heads whose ballot is their origin. With that, `TestVersions` and `TestFeed` pass with `-all`, and so do 35 scripts. The mutant `v13-return-a-rewrite` keeps the rule.

A longer run, at 1cd4db92, found no wrong answer in 2,328 seeds. It stopped at seed 2255, as `untidy`: a server kept a blob that no record names. That costs only space, and was [mended later](four-bugs-that-had-no-test.md#a-dead-blob-that-stayed).

## What is left

- Mend `leftover`, as above.
- [The standby](the-workers-of-a-standby.md) was built on it later.
- The feed's own cost is not measured at capacity, in a storm, or with thousands of routes.
- The review's runs on processes ordered no split, and had no resync.
- A pass for one bucket asks every server. With hundreds of servers and many teams, those that own nothing of the scope should be asked only now and then. Admission counts all passes as one bucket's.
- Judging follows the number of routes, and not the changes.
- A route that gaps hold up stays behind for as long as it is on loan, since a loan has no new floor.
- Only table tests cover a salvaged route. Nothing tests the lines of format 4.
