# An upload reads, hashes and stages side by side

## The problem
One 1 GB PUT ran at little over half of MinIO's speed. MD5, at 800 MB/s a core, is the ceiling for both, but in `perf record` it ran less than
half of the time. One task read the socket and took every digest, and one chunk was staged at a time, so a stall of either held up the other.

## What was built
An upload holds the four chunks for which the front end already budgeted. Each is staged, and hashed in place by a task of its own, while later
ones are read. A copy of a whole file takes over its ETag and checksum.

MB/s, medians (and ranges) of three alternating runs on new clusters of six servers, on 13 cores of a 32-vCPU AMD EPYC VM shared with other work.
The client is `curl --aws-sigv4 aws:amz:us-east-1:s3 -T FILE`, with `-Z` for 16 at once, all to one server.

| | Before | After | MinIO | Before, TLS | After, TLS |
|---|---|---|---|---|---|
| 1 GB | 429 (401-464) | 755 (738-790) | 820 (786-830) | 467 (435-496) | 738 (660-753) |
| Its copy | 491 (480-548) | 764 (752-790) | 623 (611-632) | 438 (430-504) | 777 (669-781) |
| 40 MB | 423 (407-444) | 625 (608-685) | 599 (585-602) | 439 (412-449) | 572 (553-664) |
| 3 MB | 296 (284-320) | 391 (379-416) | 273 (266-292) | 308 (289-313) | 366 (338-401) |
| 300 KB | 112 (105-126) | 113 (107-116) | 73 (69-73) | 117 (110-117) | 100 (97-116) |
| 40 MB, 16 clients | 768 (744-820) | 755 (742-763) | 1,070 (1,033-1,325) | 764 (722-785) | 707 (665-749) |

## How many chunks to stage at once
Four for every upload was the first design (commit 9e597a2). Beside 32 uploads of 40 MB, it raised the mean wait of a 300 KB PUT from 32-42 ms
to 52-90 ms, and the uploads gained nothing. With two it was 51-68 ms. Now the uploads that are waiting for owners share eight chunks, and each
gets at least one: 34-36 ms. Slow clients do not wait for owners, so they take nobody's share.

That missed parts, which one client spreads over many servers. `go run ./bench/uploads` sent 256 MiB in 710-960 ms, against 440-740 before.
So a part stages one chunk at a time. On a quiet VM that sent them in 519, 583 and 536 ms, against 1,150, 578 and 601 before any of this. The cause of the loss has not been found. One guess is that the
`Hold` that seals a blob overtakes the slowest owner's chunks, and makes it fetch them a second time.

## What is left
Many uploads at once are still slower than on MinIO. In their profile, 59% of the servers' time went to the kernel's supplying of fresh pages,
mostly for the [page cache](page-cache-or-direct.md), and 6% to MD5.
