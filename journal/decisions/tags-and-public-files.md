# Tags and public files

**Problem.** A PUT with a tag, OpenTofu's tagged bucket and `mc anonymous set download` all got 501.

## Where a file's tags live

These were weighed on paper. Only the last was built.

| Option | Against it |
|---|---|
| A record of their own | A GET needs a second query for `x-amz-tagging-count`, and so do a copy and a backup. The record outlives its file, so erasing needs a new sweep. |
| A conditional write of the same blobs | It has a new origin, which expires every reserved conditional write, refuses late writes, and uses up the lineage. |
| A round that commits the same value again, as the mark of a lost file does | It sends an inline body again. A noncurrent version has no rounds. |

[Rules T1 to T3](../../docs/internals/records.md#tags) are the result. The tags are one of the record's stored headers, so a file without tags is no larger, and uploads and versions needed no change.

Each of these simpler rules is now a mutant, and loses or undoes a write in a scripted test:

- **Tag whatever the round finds.** A held-up call then tags a later save.
- **Set the tags on every try.** A held-up call then undoes a later change. Comparing the tags' text would not do, since the later change may set the old text. So the record has the ballot of the last change.
- **Just commit the row.** A removal that had read the row made it current with its old tags, after the change was acknowledged.
- **Only check that the version is still noncurrent.** It may have been current in between, and its row is then written again from the head.

A change takes a read and a round. For a noncurrent version it takes two more commits, and gives the head a new origin, as removing an old version does. A conditional write that was reserved then has to reserve again.
While such a change is unacknowledged and a removal races with it, readers can see the new tags, the old, and the new again.

## Backups

A change of tags leaves the ETag and the date, by which the backup and the mirror know a file. Asking for every file's tags would add a call for each file to each run. So Baton puts tags in listings and downloads on request.
The first version honoured that header unsigned, so the holder of a presigned download could have read the tags. Asking a foreign store for tags is left to the mirror: a scanner's tags on a vault's objects must not make a restore need a further right.

## Policies

A policy becomes a list of names and prefixes, and anything else is refused by name. `encoding/json` keeps the last of two fields with one name, which could drop a Deny, so repeats are refused.

`mc anonymous set download` also grants `s3:GetBucketLocation` and `s3:ListBucket`, and listings are never public. Refusing that pair breaks mc. Dropping it from the stored text would stop mc from recognizing its own policy. So the pair is stored, and grants nothing: the one case in which a policy says more than holds.

## Other people's tests

- OpenTofu 1.11.5 with the AWS provider 6.46.0 created, changed and destroyed a tagged bucket with versioning, a policy, a public access block and a tagged file, directly and through a gateway. Each plan after an apply was empty. This is not in CI.
- Of [ceph/s3-tests](../runs/runs-of-the-checks.md#cephs3-tests), the 288 that passed before still do. Of 40 on tags, the public access block and a policy's status, 18 pass. Those on lifecycle rules and logging were left out.
  Of the other 22, 14 need a policy that does more than publish, and 5 need ACLs or their error codes. Three want a status for a bucket with no policy, where Baton answers `NoSuchBucketPolicy` as before.

## Details that the manual leaves out

These hold at format 7, and go with [operate/public.md](../../docs/operate/public.md).

mc's policy also has `s3:GetBucketLocation` and `s3:ListBucket`. Baton stores that pair, and grants neither.

So that strangers cannot shut out your apps, a server or gateway that runs out of connections cuts public downloads back to half of them.

These hold at format 7, and go with [reference/s3.md](../../docs/reference/s3.md).

| `Baton-Tags: wanted`, signed | A GET or HEAD returns the tags in `X-Amz-Tagging`, and a listing in `BatonTags`. A listing also gives `BatonSource`, which names a version with its tags, and `BatonWritten` and `BatonChanged` in Unix nanoseconds. The latter is later if the version was retagged or made current again. A listing of versions adds [`BatonTenure`](../../docs/internals/versions.md). |
