# Moving in is exact, or fails

## The problem

`baton mirror` was the move, the backup and the restore at once. Most of its code guessed whether a file that the source lacked had been deleted or lost.
Testers (models) then ran it against MinIO and SeaweedFS, and found three kinds of fault that no such guess covered:

- **It exited 0 with files missing or wrong.** An empty 200 ended a listing, a listed key that got 404 counted as deleted, and the header `AES256` turned off the check of the bytes.
- **It could never copy some sound files.** It needed sorted listings, the right to list buckets, and parts numbered from 1 to N of at least 5 MiB.
- **A run after the cutover undid the apps' saves.**

Backups now have a command of their own that only adds. That leaves the mirror three rules.

## Every listed file is accounted for

| For listings in another order | Verdict |
|---|---|
| Merge two sorted listings, and sort each page, as before | SeaweedFS lists all of `logs/` before `logs.txt`, which spans any number of pages |
| One listing in memory | Grows with the bucket |
| No listing of the destination, and a HEAD for each file | The last run, for which the writers are stopped, would make a thousand times the calls |
| **Match them in a scratch Pebble store** | Chosen. Order and repeats mean nothing |

It costs CPU. A run over a million unchanged files took 49 µs a file against 26, with a live heap under 2 MiB in both
(`go test ./internal/ops/mirror -run - -bench Unchanged -benchtime 1000000x`; one run each, on three cores of a busy AMD EPYC, so only indicative).

A listed key that gets 404 is excused only if a second whole listing lacks it. A listing by that key's prefix would be cheaper, but a misspelt key is not found by its prefix either.
A page that does not say that it is encoded is asked for again without encoding, so nothing guesses what `a+b` means.

**Not solved.** MinIO lists `report/page-1` in no way while it has `report`: we tried a prefix, a delimiter and `start-after`. The mirror notices only if it has copied that key before. The manual says so.

## No copy appears before its bytes are proven

A file is now one GET, which resumes by range. Its parts are only a layout by which that stream is hashed and cut. So gaps, small parts and files of over 5 GiB need no transfer of their own.
If the ETag is an MD5, or the store has shown every part, a mismatch is damage. Otherwise the file is read twice, and the two SHA-256s must agree.

Accepting any two equal readings was rejected: it would copy a file that has rotted in the source. But an ETag that only looks like an MD5 cannot be told from such rot, so the operator says which it is, by `--opaque-etags`.

Wrong guesses, each found on real programs:

- That HEAD shows a part's size. SeaweedFS sends the count of parts with the whole file's length. That gave the layout "all, then an empty part", and a sound file was called damaged. The mirror now asks by GET there.
- That a store refuses an empty last part politely. SeaweedFS hangs up.
- That sending no `Accept-Encoding` is the same as `identity`. A Go proxy then unpacks a file that is stored compressed.

Cost: a HEAD for each part, a SHA-256 and a second MD5 of each byte, and a second download where the ETag proves nothing.

## The mirror changes only what it has written

| How to know a copy as its own | Verdict |
|---|---|
| Dates, in one store or both | These were the guesses |
| A mark in the copy's metadata | The copy is then not exact, and an app's CopyObject keeps the mark |
| The ETag | An app may save the same bytes, perhaps with other metadata |
| **The `X-Baton-Version` that the state has noted** | Chosen |

`If-Match` alone would leave that last hole open between the look and the commit, so servers now also take `Baton-If-Version`, in ten lines.

A run can die between a write and its note. So it first syncs what it is about to send, and a file with exactly those bytes and headers counts as its own.
That is the one inference left. It is wrong only if an app saves the very same bytes and headers under that key while the mirror's write is unconfirmed.
Without it, each `kill -9` could leave 32 files that need `--accept-loss`. With it, we killed a move of 1,200 files four times, from MinIO and from SeaweedFS, and then replaced or deleted each of them in the source: the next run kept none.

Out of Baton the mirror destroys nothing, since the old daily job would otherwise run on without its guards. A restore after a salvage no longer compares dates, and names every file that differs.

**Limits.** With `--delete`, a run after the cutover still deletes its own untouched copy of a file that the old store has since deleted. With a new state it copies a file that an app has deleted. Nothing records the cutover, so both look like runs from before it. `TestARunAfterTheCutoverNeitherDeletesNorRevives` is expected to fail.

## Lines

`history.go`, `undone.go`, `place.go`, `stranger.go`, `store.go` and `version.go` are gone, with the lineages and births of the plan. Of the package's 2,221 lines about 1,870 were deleted, and it now has about 1,610.
Its S3 client is `ops/remote`, which the backup shares. About 1,060 lines of tests on real processes went with the guesses. The rules are tested on a store in memory, in 3 s, and have 15 mutants.

## Details that the manual leaves out

These hold at format 7, and go with [operate/move-in.md](../../docs/operate/move-in.md).

Another store must heed conditional writes to be a destination. A run tries them on a file `.baton-mirror-probe`.

| The source's ETag is | The bytes are checked | The copy keeps the ETag |
|---|---|---|
| The file's MD5, also under `AES256` | Against it | Up to 5 GiB |
| Made of parts that the store shows by number | Against it | If S3 allows those parts' sizes |
| Anything else, as under KMS | By a second download | No |

Most messages say what to do. These need more:

| It says | Do this |
|---|---|
| `kept`, though nobody else has written | The state is new, or the answer to a copy was lost. Use the earlier state, or the flag that the message names. `--accept-revival` also brings back files that the apps have deleted. |
| `has object locks` | The files are copied without them. Lock the copies yourself, or give the apps [`--no-destroy` keys](../../docs/operate/teams.md). Add `--accept-loss` once. |
| `do not match its ETag` | Download the file and look at it. If it is damaged, mend or delete it in the old store. Add `--opaque-etags` only if it is sound. |
| `left it out of its listing` | Run again. If the store hides the key for good, add `--accept-loss`. |
| `lists this key, and has no file under it` | The store's listing misspells a key, or its index is stale. Rename or delete the file there. |
| `writing: 400 ...` | The file is past one of Baton's [limits](../../docs/reference/s3.md#limits). Change it in the old store. |
| `has not kept the header`, `MetadataTooLarge` | That destination cannot hold the file as it is. Change the header at the source. |
