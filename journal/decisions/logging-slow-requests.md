# Saying why a request was slow

A request that took ten seconds and succeeded left no line in the log. One that failed left a line with no limit on their rate: a test of 200 failures wrote 200.

**The steps are timed in the front end.** It already sees the moments that matter: the turn is granted, the body has been stored and is described, the record is found and a range is picked.
So no protocol code carries a trace. The price is coarseness. A Complete or a listing is all `record`.

**The servers are named by time, and not by request.** Exact blame would need a request's identity in every call through `object`, `coord`, `blob` and `peers`. Instead `peers` keeps, for each server and
each of four kinds of call, the last long call and how long the present ones have gone unanswered. A slow request's line reads those. It can name a server that held up only other requests,
which is still a server worth looking at. The kinds are kept apart because a server whose disk hangs may go on answering queries.

With two of three servers paused, a GET logged `steps="record 20.041s" waited_for="s2 5.001s reading records, s3 5.001s reading records"`.

The first draft skipped the calls that `Request.Bulk` names, taking that for background work. It includes clients' own blobs, so no server would ever have been named for bytes. Reading found that, and no test.

Each kind of line has its own limit, or a flood of `SlowDown` would hide the one 500 that explains it. The line leaves out the key, because logs outlive erasing.
The cost is a few readings of the clock for each request. It was not measured.

**The metrics that came later** were shaped by their number of series. One for each pair of servers would be a million at 1,000 servers, so each server names only its slowest peer for each kind of call.
The time spent queueing is a counter, whose rate is the queue's mean length; a gauge would miss the bursts between two scrapes. The busiest buckets appear by id, since the monitoring port has no authentication.

## Details that the manual leaves out

These hold at format 7, and go with [operate/monitoring.md](../../docs/operate/monitoring.md).

The last two kinds tell you who destroyed a file, so they are never omitted, at any `--log-level`. Lift your supervisor's rate limit on logs, as the shipped unit does. If the log is stuck and 32,768 lines or 8 MiB wait, the server refuses deletes with `SlowDown`. Waiting lines outlast a stop or a crash in `unwritten.log*` in the first `--dir`, unless that disk is full or stuck too. The next start logs them, some perhaps twice. Lines whose write fails in another way are only counted.
