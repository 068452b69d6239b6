# Checking histories with hot keys

## The problem

Every answer of a benchmark is to be checked for per-key linearizability. Traffic is Zipf, so one key can take a million
operations, and during a stall hundreds of them overlap. Timeouts add writes that may take effect at any later time.

## Options

Measured on a 32-vCPU AMD EPYC VM shared with other work: `go test ./internal/check/history -run - -bench HotKey -benchtime 1x`.
The history is one key with about 200 operations in flight, 22% writes, and 1% of writes with an unknown outcome.

| Option | 1,000 operations | 1,000,000 operations |
|---|---|---|
| Porcupine, a general search | no verdict after 5 s and 424 MB allocated | not tried |
| Take the store's versions as the order (only reasoned about) | | |
| Spans of unique values, plus a greedy schedule for deletes | 0.8 ms | 0.9 s |

Trusting versions would be fast, but other S3 stores send none, a 404 has none, and the store under test would be
supplying its own proof. Versions are checked separately instead.

Puts carry unique values, so a put and its readers pin down a span in which nothing else can happen. That is the known
way to check a register in O(n log n). It does not cover deletes, which all write the same "no file". Those turned out
to be a scheduling problem: do everything as late as possible, and when a 404 falls due spend the delete that would fall
due first. We have an exchange argument and no proof, so Porcupine stayed as the oracle of a test: 60,000 small random
histories, most of them tampered with, get the same verdict from both.

Conditional writes do not fit, because a failed condition reads "anything but this". Keys that have them also go through
an exact search that sweeps forward in time and keeps every order still possible. Its memory depends on the concurrency
and not on the length. Unknown writes that nobody saw would double the orders each; the search treats them as
interchangeable and drops any order that differs from another only by having spent more of them. Past its bounds it says
"inconclusive", which fails the run.

## What went wrong

The first version named two winners of one `If-Match` a "lost write" or a "resurrection", depending on timing, because a
successful condition counts as a read. The end-to-end test against a fake store that ignores conditions failed 3 times
in 10 on the name. The verdict was right each time.

## Refusals

"Time from a failure to the next success" overstates on a cold key, where nobody asked in between. "The slowest call"
blames the store for a client stuck on one paused endpoint while other calls on that key are answered. The measure is
the longest time in which calls on a key were outstanding (or retried within 1 s) and none was answered, for reads and
writes apart.
