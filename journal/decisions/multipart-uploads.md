# Multipart uploads: the parts stay records

**Problem.** An upload lives for hours or days, across handovers, splits and floor rises. Complete must move no bytes, must have
one winner with Abort, and no part may be dropped while a file names it. But the store keeps and forgets blobs strictly by key:
a blob is loose as soon as its own key's record does not name it, and every clause of rule 7 argues about that one key.

## Where the bytes live

These were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| Complete copies the parts into a new blob | It takes as long as the upload: 0.85 s for 256 MiB, going by CopyObject, against 6 ms. Clients time out on large files. |
| The owners link the parts' chunks under the file's key | Compaction tells a live frame by the key in it, so a link needs reference counts in the segment log. |
| Parts are staged under the file's key, and named by either record | A server can have the part's tombstone before it has the file's record. Looseness, the sweep and finishing would all have to reason across keys, which the model never checked. Each staged chunk would also decode the file's whole list of blobs. |
| The upload's state is kept in the file's record | A plain PUT replaces that record without reading it. |
| **Each part is an ordinary record, and stays one. The file's record is a manifest that points at them.** | |

So nothing below the coordinator knows of uploads, except that internal names hash as their file does, are left out of listings, and
count towards a bucket's bytes. Pulls, repair, loans, salvage and the sweep carry parts as they carry any record.
The price is a second kind of garbage: parts must be deleted when their file goes.

A part's name ends in a random number, so it is written once. With one record for each part number, a late UploadPart
could replace bytes that a manifest names, and fencing it off would take a round for each of 10,000 parts. The latest attempt is the one with the
highest version: a part lists its siblings after its body has arrived, and counts past them.

## One winner

The upload has a record of its own. Complete *claims* it with a conditional write, writes the file, and deletes it. Abort deletes it
with a conditional write, if it is unclaimed.

- *Letting the write of the file decide*, with no claim, fails. An Abort that looks at the file afterwards cannot tell "never written" from
  "written, read and overwritten".
- A Complete that fails for certain gives the claim back, so a 412 leaves the upload open. It may do so only if no other attempt took the claim over.
- A claim whose server has died cannot time out into "aborted": the file may have been written. Letting it lapse after minutes would
  drop acknowledged parts that a late retry still needs, and refusing Abort would hold the space for a week. So an Abort waits 5 s, ends the upload, and says that the outcome is unknown.

## When a part may go

The danger is a paused Complete that wakes and writes a manifest whose parts are gone. The first plan was to run a round on the
file's key before every deletion of parts, to fence such writers. That is not needed. Complete writes the file by a round, and checks that the upload's record
is still live *after* it has left its promise. Whoever sees the upload ended and *then* reads the file therefore either made that check fail, or meets
the promise, and an ordinary read settles a round that it meets. So tidying is two confirmed reads and some deletes, and is safe from any server at any time.

A write that replaces a manifest tidies at once, in the background. One of the floor's owners also walks its own internal records
every grace period, for what a crash left behind. That walk grows with the number of live parts and not with the garbage, so it pauses for 100 times as long as
it read. It has not been measured on a server with millions of parts.

## Evidence

On 16 cores of a 32-vCPU AMD EPYC VM, shared with other work:

- 15,000 seeds pass (`go test ./internal/check/sim -run TestSeeds -seeds 15000`), about 30% of them with uploads. The simulation found no fault in the design.
- Of eight mutants, six fall within 30 seeds, and dropping the check after the promise within about 1,000. Giving a claim back under a rival took 13,384 seeds. Making
  Completes give up more often brought that only to 7,230, so it is listed as a survivor.
- Built into the real program, `abort-ignores-the-claim` fails `TestCompleteAndAbortHaveOneWinner` in its fifth round, and
  `tidy-ignores-the-manifest` fails `TestAnUploadOutlastsHandoversSplitsAndFloors`.
- With the least size of a part lowered, a file of 10,000 parts and a key of 1,000 bytes completed in 248 ms, and a small range of it took 5 ms, both through boto3.
  Every read carries the manifest, so listings leave it out.

## What real clients found

The tests written from the API reference passed while `aws s3 mv` failed for every small file: version 2.36 sends
`x-amz-object-annotation-directive: EXCLUDE` with each copy, and unknown headers are refused. Refusing stays right, but it means that a new release of
a client can break a call, which is why CI installs the current ones.

An answer that echoed a key with a control character was XML that the Go SDK could not read, so such a key could be PUT but not uploaded in
parts. The echo is now left empty for those keys.

Three answers follow ceph/s3-tests where a stricter one had been written first: a repeated part number in Complete, `BadDigest` for a malformed checksum,
and `Content-Encoding: aws-chunked` on a body that is not framed.

## A copy is a read piped into a write

Sharing blobs would be instant, but source and copy are on different routes, which move and forget apart. The pipe costs what an upload costs, and
passes through the same rights, quotas and admission. MinIO copies 256 MiB in half the time ([the figures](../runs/runs-on-one-machine.md#multipart-uploads-copies-and-counters)); it also writes half the bytes.
