# The segments are the only write-ahead log

**Problem.** A commit has to make a record and its body durable. Pebble can log the record, but the body is better kept
out of an LSM, and Pebble shows a batch to readers before its sync has ended, which the protocol forbids.

Both figures below are from a 32-vCPU AMD EPYC VM with one virtio disk and ext4, heavily shared with other work (load
average 50 to 160). CPU time and bytes repeat well there; waits do not.

## One log or two
Commit e58d6a9 turns on Pebble's log and syncs it after each group, beside the segment's sync. Medians of three alternating
runs of `GOMAXPROCS=4 go test ./internal/store/records -run '^$' -bench Commit4KB -benchtime 8000x`:

| callers | CPU µs a commit: one log / two | p50 wait in µs: one / two | bytes written: one / two |
|---|---|---|---|
| 1 | 412 / 737 | 884 / 1,719 | 12,603 / 17,068 |
| 8 | 141 / 243 | 1,924 / 2,252 | 9,241 / 11,702 |
| 64 | 53 / 72 | 5,239 / 4,950 | 4,434 / 4,917 |

One log wins on CPU at every load, and on the wait when groups are small. Its price is replay, which
checkpoints bound, and the rule that applying a frame must give the same result twice. Keeping bodies in Pebble was only
reasoned about: every level would rewrite them.

## What replay forbids
Dropping a blob is not logged, since the lanes replay in another order than they ran, and a replayed drop could hit a
blob that was staged again. The first plan left Forget unlogged too. That is wrong: forget a promise, accept a commit below
it, crash, and the promise is back when the commit replays, so an acknowledged write is refused. Forget now goes through
the journal. Unlogging it makes `TestCrashAtEverySync` fail.

## How to sync
`go test ./internal/store/disk -run '^$' -bench SyncMethod -benchtime 1500x`; wall and CPU µs for an append and its
`fdatasync`, in the calmer of two runs. Pre-writing pays for its zeros.

| method | 4 KB | 32 KB | 300 KB |
|---|---|---|---|
| growing file | 557 / 217 | 627 / 253 | 1,038 / 441 |
| `fallocate` ahead | 439 / 184 | 681 / 273 | 928 / 420 |
| zeros ahead, in small writes | 243 / 99 | 301 / 138 | 967 / 544 |
| `fallocate`, O_DIRECT | 321 / 153 | 539 / 261 | 690 / 286 |
| zeros ahead, O_DIRECT | 290 / 96 | 324 / 130 | 667 / 268 |

The guess that `fallocate` would be nearly as good as written blocks was wrong: the first sync of a block still updates
the file system's records. It stays because it moves "no space" to before the write, where it can be survived.

The store writes zeros ahead only while its groups are small. In the commit benchmark that took a lone caller's p50 from
492 to 230 µs and its CPU from 382 to 202 µs (medians of three, at a calmer moment than the first table), for 12.6 KB
written instead of 8.4. Deciding by the size of each single group failed: 64 callers also form tiny groups now and then,
and wrote 7.9 KB a commit instead of 4.5 for no gain. A moving average fixed that.

O_DIRECT saves a third of the CPU at 300 KB, and is not used. It needs aligned buffers, which means a copy of each
chunk that this benchmark does not pay for, and the reads that follow a write would miss the page cache.
