# Seeing why a call is slow

## The problem

With one server stopped for 80 ms of every 100, the console said "Healthy" in 80 of 80 readings, and gave that server a p99 of 4 ms while its clients measured 84.
A PUT through a gateway took 617 ms, of which `Server-Timing` explained 8. Each server timed itself, from the moment at which it read a request.

All figures below are from 4 cores of a 32-vCPU Xeon VM that other builds and tests kept at a load of 50 to 90, with one disk for all.

## Which server is slow

| Option | Why it lost or won |
|---|---|
| The timings of real calls, in the reports | Not built. An idle cluster has none, and reads go round a slow server. Among 1,020 servers a pair has a sample every few seconds, and reporting only the worst would accuse everybody. `top` shows these timings, and no verdict rests on them. |
| The lag that a server tells its peers when it steps aside | Not built. It is the server's own word, is measured every 3 s while idle, and knows no disk. |
| Three fixed watchers probe each server twice a second | Chosen. The cost for each server does not grow with the fleet. |

- **The best watcher's view counts.** A slow observer sees every peer as slow, and so does a distant zone. Taking the least of three needs no rule about whom to believe. With the greatest in its place, the tests in fake time blame healthy servers.
- **The fourth worst of twelve probes,** and not their median. A server that runs a fifth of the time answers about 30% of probes within the limit. By the binomial law, one of three medians of five would miss it in 41% of readings, and this misses it in under 1%.
- **The probes bypass `peers`.** An unanswered call there counts towards lending routes out, and a display must not do that.
- **A disk is timed by its own server.** A probe that syncs would cost each disk six syncs a second.

A wrong guess: the first rule for disks took the fourth worst of seven half-second minima. It named a slow disk in 2.3 to 4.1 s, but raised 16 false alarms in ten minutes, in three bursts in which the shared disk stalled for about 2 s.
Busy servers had four bad samples by then, and idle ones had not. The rule is now the quickest sync of the last 5 s.

    go test ./test -v -run HowSoonSlowServersAreNamed -calm 10m -timeout 30m

| Named after | Idle | At 250 calls a second |
|---|---|---|
| Stopped for 80 ms of 100 | 2.9 s (5.5 in the worst earlier run) | 3.6 s |
| A link with 25 ms and 100 Mbit/s | 2.5 s | 2.5 s |
| Syncs that take 100 times as long | 5.5 s | 5.9 s |

A second run took 5.1, 2.8 and 5.7 s idle, and 3.4, 2.8 and 5.9 s under load. Each then had ten calm minutes under that load, with no alarm in 1,194 and 1,192 readings. Among 60 idle servers, the stopped one alone was named. 1,020 servers were tried only in the tests of the ring and of the merge.

## A call's whole wait

The kernel already dates the bytes in a socket, for late writes. That gives the step `unread`. The gateway's part had three options:

| Option | Why it lost or won |
|---|---|
| Each attempt says how long the call has waited | It needs a copy of the header for each attempt, and misses the time in a shared connection, which nothing dates. |
| The gateway sends the arrival in the cluster's time | Without a controller that time drifts, and the drift would show as waits. |
| The gateway sends its own monotonic clock, once. A server takes the quickest request from that clock to have come at once. | Chosen. It covers every transport, and no clock can skew it. It misses the network's least delay, and the delay of the very first request from a gateway to a server. |

The PUT above now takes 613 ms, of which the steps explain 609. With stalls of 320 ms, the console's p99 is 490 ms and the client's longest wait 323: waits are counted in classes that double.

`waited_for` is still by time, and not by request. Tracing each peer call to its request would thread a value through `object`, `coord` and `blob`.

## What it costs

Counting buckets and keys all the time would cost every call about 2 µs, mostly in cache misses. So servers count only while a tap is open. The slowest calls are kept all the time, since nobody knows beforehand that they will want them.

These are the shares of `server/activity`, `record` and `startWatch` in CPU profiles of six servers, for 25 s each, under `baton bench --workers 32 --buckets 2000 --keys 2 --preload 1 --new-keys 0 --size SIZE`:

| Files | CPU for each call | Unwatched | While `baton top` runs |
|---|---|---|---|
| 4 KiB | 464 µs | 0.27% | 0.79% |
| 300 KB | 1,305 µs | 0.23% | 0.40% |

Keying the tables by hash, and not by name, took the 0.79% from 0.86%, which is within the noise of one profile.

The probes mostly wake threads, which a profile does not attribute. Idle servers with and without them, side by side, took 10.4 to 11.1 and 9.0 to 9.2 ms of CPU a second. So they cost 0.15% of one core.
For these servers, which had half a core each, that adds up to 0.3%: the total is 0.6% unwatched, and 0.7 to 1.1% while `top` runs.

## Details that the manual leaves out

These hold at format 7, and go with [operate/monitoring.md](../../docs/operate/monitoring.md).

In `baton top`: A refusal is a status of 400, 403, 411 or 5xx. A p99 is right to within a factor of two. A bucket or key with under a thousandth of a server's calls can be counted too low.

`baton trace` shows slow calls and refusals. Every 20 s each server keeps up to 64 of either, and at most 8 of one bucket.
