# The console

Operators need to see a handover while it happens. `baton status` gives one moment's counts, and nothing ties a rise in the waits to
a boundary or a dead server.

## Where it runs

| Option | Verdict |
|---|---|
| On each control member | Always there, but its password would cross the network, so every deployment would need a public certificate on the control plane. |
| On the S3 port | That port serves HTML that users have stored, which would then share the console's origin. |
| Beside the operator, over the cluster's own TLS | Chosen. It listens on loopback, and needs no new port or certificate anywhere. |

These were weighed by reasoning, and only the last was built.

The first idea was a `SameSite=Strict` cookie. But cookies ignore ports, and under `baton up` the S3 port is on the same host, so a
stored page would have been same-site. The session is a token in `sessionStorage`, sent in a header. The content security policy
requires Trusted Types, so a later use of `innerHTML` throws instead of opening a hole.

## What the page is sent

Sending routes does not scale: 200,000 of them are tens of megabytes of JSON. The controller sums windows into one row for each
boundary. A fixed window did not know its plan, and matching by start time fails for a window that is fixed late, so a window now
carries its plan's id. One pass over the routes then fills every row.

At 1,000 servers and 200,000 routes an overview took 24 to 28 ms in three runs, and 96 ms in an earlier one
(`go test -tags browser -run '^$' -bench Console ./test`; 16 cores of a 32-vCPU AMD EPYC VM, shared with other work).
An answer is reused for four times as long as it took, so any number of pages costs the controller at most about a fifth of a core.

Live waits ride on the servers' heartbeats as 20 rates, so the console asks nobody but the controller. Scraping 1,000 servers twice
a second was the alternative.

The past is kept by the page. That makes the console stateless, and an unwatched cluster pays nothing. The price: a boundary that
ended before the page opened shows no duration.

## What looking at it found

Screenshots during a storm of 5,000 routes on nine servers showed what the tests had not:

- "About 15 s left" for a move whose last routes were on loan, and could not complete for ten minutes. Rows now count routes on
  loan, and an estimate is shown only while routes keep completing.
- "Complete in 9 s" read as a forecast. It says "took".
- Settling is over so soon that its colour hardly shows. With clocks 2 s apart, windows settle before the controller's clock reaches
  their start.
- In both storms the worst waits came when the move was ordered and pre-copy began, not at the boundary: a p99 of 50 to 200 ms for
  about a second, against about 10 ms before. The cores were shared, so this is a lead and not a figure.

## The cost of watching

Each request gets an id, two readings of the clock, a counter and a histogram. The id is a string over bytes inside the request's own
struct, so it allocates nothing.

| `go test -run '^$' -bench Get4K/baton -cpu 1 ./internal/s3`, alternately | µs for each GET | Allocations |
|---|---|---|
| Before (`fde1027`) | 28.4, 29.0, 28.3, 27.2, 27.0 | 35 |
| With the id and the clock (`83b37fb`) | 27.9, 28.6, 28.6, 28.0, 26.5 | 35 |

The difference is below the noise. That benchmark has no counters; they add 34 ns, and 0.3 to 0.4 µs when four cores fight over one
histogram with nothing else to do. Counters sharded by core would remove that, and at a server's real rates would gain nothing.
