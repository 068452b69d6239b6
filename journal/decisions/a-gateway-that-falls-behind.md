# A gateway that falls behind

**The problem.** At full size a gateway lost half of its CPU for a moment, never recovered, and refused 4,294 calls for over 60 s.

    go build -o . ./cmd/baton ./cmd/baton-lab
    taskset -c 2-12 ./baton-lab starve --core 0 --size 300000

That gives a gateway one core before twelve servers, offers 70% of its capacity with up to 8,192 calls in flight, and lets it run for 100 ms in 300, for 15 s. Every answer is checked.

## The loops

These come from counters and profiles on four cores of a shared VM, with half a core for the gateway, 4 KiB files and a client that retries for ever.
There a6fdd5b9 carried 4,100 calls a second with 128 clients, and 500 to 1,200 once it was behind. It did not even need starving: a cold start at 70% was enough.

| Loop | What showed it | Rule |
|---|---|---|
| Every call starts at once, so each step of each waits behind all the others | 15,000 descriptors and 18,000 goroutines | Start 32 calls for each core in each pass over the sockets |
| A write that waits 1 s loses its reservation, takes a date, and is refused if its key is busy | 150 refusals a second, and 8% of the CPU in asking for dates | Reservations go first. The write then waits for its turn with its place in hand. |
| Timers fire before answers are read, so calls are hedged, probes time out and calls fail over. Each loser closes a connection. | Hundreds of hedges and failovers, and up to 1,200 dials, a second | A process that is behind hedges only on a witness's evidence. Probes count their second in 20 steps. |
| Each waiting call looks at its server every 10 to 50 ms | 10% of the CPU in `onNoAnswer` | Looks slow down with the wait, and a server's alarm wakes all its calls |
| A full gateway closes connections that look idle, and each one after its answer | With the queue alone, 1,300 to 3,300 broken calls a second and 430 served. Without evictions 2,400, at 1,000 dials a second. | While behind it evicts none, and closes one in four: 2,800 served at 300 dials, where that run's capacity was 2,750 |
| Reads are cheap until they are answered, so slow servers get the whole backlog | One run in three at 300 KB still collapsed, and connections were evicted, so the queue had emptied. That the answers overran the memory is inferred. | 256 reads for each core may await an answer, each for 0.5 s at most |

## Results

A 32-vCPU AMD EPYC VM ran three cases side by side, three times. By arithmetic the backlog needs 18 s after starving, and 25 s after the burst. A run ends 20 s after that, or 14 s in the first two columns.

| | Before (6300ccc8) | Without the bound on reads | Now |
|---|---|---|---|
| 300 KB, starved | A quarter of the calls ended; median waits of 40 s | Two runs were draining, and one collapsed | No call failed. Normal after 27 s, 34 s, and over 38 s, with the median wait down to 3 s. |
| 4 KiB, starved | Waits grew to 12 to 17 s and stayed | Normal after 20 s, 29 s and over 32 s | No call failed. Normal after 14 s, 18 s, and over 38 s, with the median wait down to 2.5 s. |
| 300 KB, 15 s of overload | At 150% and then 60%: collapse | The same load: draining in all three | At 200% and then 40%: no call failed. Normal after 27, 35 and 36 s. |

The last column had 11, 6 and 12 cores for the servers and the load, and the others 8, 10 and 8.
The goal was 10 s past the backlog's time. Five runs of nine met it. A gateway with 8,192 connections serves 80 to 100% of what it does with 128, and at 70% load each tenth that is lost adds half to the recovery.
The capacity is also measured for only 4 s, and varies by a fifth between runs.

## Why 5% of calls were sent twice when calm

The delay is meant to be the 98th percentile, but it was fed the age of the attempt that won. A hedge that wins is young, so a late call counted as a quick one and lowered the delay.
In `TestTwoCallsInAHundredAreHedgedThoughMoreWouldGain` that hedged 8.4%. Now the first attempt's age counts, once for each stall of a server. Besides, a PUT is two or three requests, and each may be hedged.

## What was not taken

- **Counting runnable goroutines.** It misses answers that the poller has not fetched, and long transfers can keep it high. A byte through a pipe measures a whole pass. Not built.
- **Refusing.** Against a client that retries at once, refusals take the core. The bound on connections already bounds the queue. Not built.
- **A timer's lateness alone,** as the Go client has it. It does not see the poller's lag: a gateway with a backlog still hedged 7 to 10%. So the gateway says when it is behind.
- **Equal turns for reservations.** They fell behind in the first seconds, and 120 writes a second were refused.
- **First come, first served for reservations.** With only PUTs, the line stayed over 1 s long, and four writes in five were refused.

## What is left

- With only PUTs on 2,000 keys, so four queued for each key, up to half were refused as held up while the backlog lasted. With 200,000 keys it was 2%. A late write's round expires the reservations that are queued behind it, as `TestASaveInAGatewaysBacklogOutlastsTheLateOneBeforeIt` shows.
- Clients whose timeout is shorter than the queue reconnect each time. With 8,192 of them and 2 s, that took all of half a core. Serving the newest first brought 4 s back to the offered rate, but not above it, and was not measured again once it saw writers hang up.
- The Go client has the budget, but no queue and no bound on dials: its caller bounds its calls.
