# The workers of a standby

## The problem

The feed says which keys have changed, and a swap copies one. A worker must join the two across an 80 ms link, keep nothing of its own, and never claim a write that the standby lacks. The rules are [S3, S5, S8 and S9](../../docs/internals/standby.md).

## Decisions

The alternatives here were argued, and not built.

**Debts, and not rounds.** A loop of pass, copy and save would let one large file hold up its partition. So passes, copies, listings and saves run side by side, and each owed key or listing carries the resolved time from before the pass that named it. The oldest of those is the lag. A key that is named again during its copy keeps a second time, or a busy key would hold the lag for ever.
Repeated hints are not dropped by their sequencer, as `baton events` does, because a change of tags keeps it.

**A failing key stays owed,** and passes stop at 4,096 debts. Folding failures into a listing of their bucket would bound the state too, but a minute's outage would then cost a listing of two billion files.

**The lease is the checkpoint's file,** saved with If-Match twice a second. A worker takes a partition that it has seen unchanged for 4 s, or one from a worker with two more. That needs neither a list of workers nor agreeing clocks. There are eight partitions, since each pass asks every server of the source.

**A switch compares no two clocks.** A worker that sees the source demoted and settled notes the last pass that it has sent, and marks the partition once a later one is applied.

**Stranded files are saved before any worker may follow.** Saving each just before it is replaced would spare a command, but nobody could then say when all were safe. A standby takes workers only once a file in it says that it holds nothing of its own.

## What was wrong

The first four rows are from processes: three servers a site, on four cores of a busy AMD EPYC. The pauses ran under `baton bench --buckets 20 --rate 500`, once before and once after.

| Fault | What happened | Now |
|---|---|---|
| A server of the source is paused for 15 s | Calls kept going to it, and the lag reached 10.3 s | 4.7 s. An endpoint that has been silent is avoided for 30 s |
| One of the standby is | The lag reached 15.1 s, and `standby status` hung | 5.9 s |
| A resync with one of the standby's servers down | No floor rose, so nothing was listed | It lists once without the floor. The lag still waits for the floor |
| The standby goes back to one snapshot twice | **The lag lied:** 0.7 s, with 87 of 149 keys wrong. The break had the same version as before, and the worker took its own name in the old file for a lost answer | A count of saves or a config that has gone back withdraws every claim |
| The source goes back to before a bucket that is owed (by reading) | The debt waited for that id for ever | It ends with the first later config that lacks the id |
| Only deletes or revocations were stranded (by reading) | `rejoin` found nothing, and `switch` said that no write was lost | Both are named |
| The old primary has been rolled back or salvaged, and rejoins | **A wrong answer:** `rejoin` named each file that it had lost as a stranded delete, 11 of 11 in one run. Their owners would then have deleted the only copy. The row above had inferred a delete from an absence | No delete is named unless the old site's history is intact, as S4 demands. So none is after a power cut of that whole site |

A killed worker cost a lag of 4.9 s in the same runs.

## How many copies at once

    baton-lab standby --servers 3 --buckets 200 --rate 2000 --new-keys 1 --span 10s --rounds 1 --cut 30s --steps calm,cut --worker-flag=--copies=256

Both sites, two workers, the link and the load shared those four cores. Each row is one run.

| `--copies` | Median lag | Longest | Catching up with 12,000 files |
|---|---|---|---|
| 256 | 1.1 s | 1.4 s | 7.4 s |
| 1,024 | 1.1 s | 1.3 s | 8.8 s |

More gained nothing here, so the default was 256 until [a faster load](proving-a-standby.md#more-copies-at-once) was tried. The times include the wait for connections to recover.

## What is left

- After a planned switch the former primary is listed in full, though it is known to be equal. Until that ends there is no switching back.
- `rejoin` cannot tell a stranded file from one that the promoted site had and has replaced. Once the change logs no longer reach back to the promotion, it saves all of those too, and names no plain delete. It never names a removed version.
- A partition that changes hands begins its large files again.

## Details that the manual leaves out

These hold at format 7, and go with [operate/standby.md](../../docs/operate/standby.md).

`kept` names up to 1,000 files for each eighth of the buckets. `kept_files` counts them all.

Without versions, a file whose tags change is copied whole again.

An audit at the standby finds rot there. That and `usage` also count the workers' bucket, `baton_standby`.
