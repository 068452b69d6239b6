# A server steps aside

## The problem
A server that was cut off held its calls for 20 s. One that was starved of CPU, or had a slow link, said that it was ready: on sixty machines, every slow request in the logs had gone through the worst one.
Readiness had two tests, each with state of its own: silence from everybody for 250 ms, and no quorum for most routes for 3 s. A server that had lost half of the routes passed both.

## One measure
A server's **lag** is what a call that arrived now would wait before any work began. A checkup is due at a random time, and pings three neighbours. The lag runs from when it was due until the first answer, so it covers a starved process and a slow link alike.
Each share of the routes whose quorum is silent adds that share of a second. Every message tells its sender's lag. A server steps aside if three of its last five lags are over four times its peers' median and 20 ms, and is back after ten good ones.

| Option | Why not |
|---|---|
| A fixed limit on the lag | Overload, or a slow network, would take every server out at once. |
| The waits of real queries, with no pings | A query waits for its turn behind a rival for up to 250 ms. One contended key would take a sound server out. A server with no clients would never learn that it was well again. |
| The median of the neighbours' answers | In a cluster of three, one dead server is half of them. And every server of a far zone would be out for good. The first answer, from its own zone if it can, has neither fault. |
| The peers judge, and tell the server | They stop calling a slow server, and their commits also measure its disk, which does not matter to its clients. |
| A regular tick | A CPU quota has a period of 100 ms. A tick in step with it finds nothing. |
| Holding a server out for a fixed time | If all slow down together, each sees its own lag first, and all would be out for that time. Instead a server tells the second worst of its last five, which rises before its median does. |

These were rejected on reasoning, and not built. `TestOnlyAServerThatIsWorseOffThanItsPeersStepsAside` has a case for most of them.

## Refusing is a separate rule
Stepping aside only steers, so it may be hasty. A refusal fails a stock client's attempt, and the first design would have refused after 250 ms of silence on a server that was aside.
But when two owners stall for 300 ms, no server can do better, and a short wait would have become an error. So a call is refused after 3 s of silence from the owners, or after 0.5 s if the controller and every server are silent too.

- **Silence counts only while the server runs,** in steps of at most 150 ms. A server that wakes from a pause has had no answer for a long time, through nobody else's fault.
- **A call is first held for 200 ms.** Otherwise the first call after a link's return would be refused on old news.
- **A write whose record has been sent waits,** as before. It could only be given a 500, and a conditional write would lose its outcome. Behind HAProxy such a write still waits out a cut, for up to 20 s. The gateway sends it elsewhere.

## Peers are judged by their useful answers
A server with an empty disk says `Absent` sooner than any other sends bytes, so it was asked first. A refusal now adds a quarter and 0.5 ms to the expected wait: one changes no rank, as after a wrong guess of whether a blob is coded, and five do.
The answer to a probe no longer enters the average. Hedges go by twice the mean and four deviations, and not by three times the mean, which fires for 5% of exponential waits. A coded read makes five calls.

## A frozen server behind HAProxy
A paused server cannot step aside, and its writes [waited for up to 56 s](a-call-that-waited-behind-haproxy.md). Breaking them off at a failed check had been undone, since it cut the writes of busy servers.
The rule is now narrower: two checks in a row have *timed out*, over 3 s, while half of the servers or more pass theirs. A busy server answers its checks, and overload fails them all.

| Option | A write to a frozen stub |
|---|---|
| A Lua task calls `shut_sess` on the server, which would free downloads too | The connection closed after 3.9 s with no answer. That is what makes `aws s3 sync` skip files. Dropped. |
| Each write waits in a Lua action, as reads do, and then meets `tcp-response content close` | 500 after 4.0 s, also for 64 MiB and on a used connection. Chosen. |

Those rules end with the answer's first byte, and a `100 Continue` is one. So transfers that are under way still wait.

## Cost
A server with clients sends about 30 pings a second, and an idle one sends one. Each message has one more byte. The two old tests took 161 lines, and the new rules take 330.
A server with a narrow link and no delay is well again once its clients have left, so it comes and goes about once a second.
