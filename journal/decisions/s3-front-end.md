# The S3 front end

Figures are from a 32-vCPU AMD EPYC VM (one virtio disk, ext4) that other work kept busy, with load averages of 15 to 60.

## Our own, on net/http

At 115,000 requests a second, each microsecond in the front end is a ninth of a core. A survey made before the first commit
put the one credible S3 library at about 35 µs a request above net/http. The goal for ours was 15 µs.

It parses the query once into a slice that signing and serving share, builds the canonical request in a pooled buffer beside
a keyed HMAC, keeps signing keys in 16 slots indexed by day, and backs response headers with one array. No slower
version was built, so the share of each is unknown.

`go test ./internal/s3 -run '^$' -bench Get4K -cpu 1 -count 3`, client included:

| | µs a GET | allocations |
|---|---|---|
| bare net/http | 39.7, 39.6, 40.7 | 29 |
| front end on an in-memory backend | 51.2, 49.6, 51.2 | 35 |

## A list of what is honoured, not of what is refused

S3 puts different calls on one method and path. A server that ignores what it does not know turns `PUT key?tagging` into an
overwrite, `DELETE key?uploadId=` into a delete, and a copy into an empty file. A list of things to refuse (only reasoned
about) goes stale whenever S3 grows: an append is a PUT with one more header. So each operation lists what it honours, and the
rest is 501. The price is that a harmless new header from a future SDK is refused until it is listed.

The same reasoning departs from S3 in three places. S3 answers a malformed or multiple Range with the whole file, and ignores
an unreadable date and an unknown parameter. Baton refuses them.

## Asking the socket

A server that is paused with a PUT in its socket buffer must not commit it after the client has moved on. The obvious test,
`r.Context().Err()`, depends on a background read that net/http starts only once the body has been consumed, in a goroutine
that need not have run since the pause. `poll` with `POLLRDHUP` asks the kernel, and sees a close behind unread bytes, which a
peeking `recv` does not. It costs one system call for each write, and ties the front end to Linux and to HTTP/1: in HTTP/2 a
cancellation is a frame that someone has to have parsed.

## Listing folders

With a delimiter, a listing can read through a folder or seek past it. Each call to the coordinator is a quorum round trip,
and each record read is sent by three servers. Fixed pages are bad at one end or the other. By arithmetic: seeking after every
folder takes 1,000 calls for 1,000 small folders, and pages of 1,001 read 100,000 records for 100 large ones.

The page size halves when one folder fills more than half of a page, and doubles otherwise.
`go test ./internal/s3 -run Seeks -v`:

| folders | files in each | calls | records read |
|---|---|---|---|
| 1,000 | 1 | 4 | 1,000 |
| 1,000 | 10 | 13 | 9,905 |
| 1,000 | 100 | 93 | 90,985 |
| 100 | 10,000 | 101 | 1,008 |

The third row is the weak one: it reads nearly every record to save 900 calls. Only a seek inside the owners would do better,
and they cannot skip a folder until a file in it is known to be live.

## Memory

An upload is admitted by its size before its first byte is read. A download's size is unknown until the record has been read,
and by the time `Read` returns the first chunk is in memory, so admission happens inside the callback that picks the range.
The two have separate budgets, so that stalled uploads cannot stop reads. A 5 GB upload with the AWS CLI and its download
raised the highest peak of six servers from 59 to 66 MiB.

At first the budgets were only first come, first served, so by arithmetic one bucket with 128 large slow uploads would have made a
server refuse every other upload over 16 KiB. Now a bucket may hold half. That is short of fair queueing: two such buckets
still fill a budget, and buckets share 256 counters by hash.

## What the libraries do that had to be undone

- encoding/xml replaces control characters with U+FFFD, so a listing would name a key that does not exist.
- net/http sends no 100 Continue for an empty body.
- Its `ServeMux` cleans paths, so there is none.
- It moves Transfer-Encoding out of the header map, where a signature may still cover it.
