# A busy bucket that moved was taken for a flood

## The problem
On a quiet 32-vCPU AMD EPYC VM, one run of `go test ./test -tags faults -run TestStormAtSeventyPercent` had 3 calls of
834,295 fail with `SlowDown`. Its p99.9 was 720 ms. Another run at the same load had 29 ms.

We suspected the boundary's CPU, the pacer, a limit that had collapsed, and stepping aside. All four guesses were wrong.
The long waits began 2.3 s after the boundary, when every route had settled. Every shed call in the logs was of the
busiest bucket, and only three servers shed any. The Go client turns to a route's three new owners by its own clock,
so the bucket's part of their requests rose about fourfold. A stall of 25 ms then piled up enough of its requests for
admission to mark it as a flood, and to run one of them at a time. The logs do not record that mark: the model
reproduces it, and nothing else sheds a single bucket.

## The rule
What a server has seen of a bucket says nothing about the bucket, once the routing has changed. Each of these changes
has a test in `internal/s3/admission` that fails without it. Either of the first two covers the failed run.

| Change | What it covers |
|---|---|
| A request says whether its route is changing hands. Its bucket's present share then becomes its habit. | A bucket that is most of its new owners' load, as the busiest one is in a large fleet |
| The surging buckets must have three times as many requests in the server as the steady ones | Shifts that no config shows, such as clients leaving a sick owner. A stall piles up all buckets alike. |
| Load that comes with its routes is no rise above the server's peak | The same mistake in the test for overload. It was found by reading. |

**The cost:** a flood that is under way within 10 s of its route's move becomes a habit, and only takes its fair turns.
An overload of such routes is shed once the queue would take a second, and not after 0.4 s.

| Option that was not built | Why not |
|---|---|
| No habits, and a fixed share of the running requests for each bucket | A bulk job beside one small bucket would be held back for ever. |
| A flood may always run as much as the others do | Beside others at half the capacity, that fills the server. |
| A higher threshold for a surge | A move multiplies a bucket's share by a third of the number of servers. |

A bucket that becomes three quarters of a server's load with no move, as when a gateway first learns its routes, can
still be marked.
