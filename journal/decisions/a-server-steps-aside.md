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
A paused server cannot step aside, and its writes [waited for up to 56 s](../bugs/a-call-that-waited-behind-haproxy.md). Breaking them off at a failed check had been undone, since it cut the writes of busy servers.
The rule is now narrower: two checks in a row have *timed out*, over 3 s, while half of the servers or more pass theirs. A busy server answers its checks, and overload fails them all.

| Option | A write to a frozen stub |
|---|---|
| A Lua task calls `shut_sess` on the server, which would free downloads too | The connection closed after 3.9 s with no answer. That is what makes `aws s3 sync` skip files. Dropped. |
| Each write waits in a Lua action, as reads do, and then meets `tcp-response content close` | 500 after 4.0 s, also for 64 MiB and on a used connection. Chosen. |

Those rules end with the answer's first byte, and a `100 Continue` is one. So transfers that are under way still wait.

## The storm
Twelve servers had 22 cores of a quiet 32-vCPU AMD EPYC VM, and kept them 80 to 85% busy. Stock clients with no retries went through two gateways. These are single runs of dcd143af, whose gateway did not yet read `X-Baton-Aside`.

    BATON_CACHE=64MiB taskset -c 22-31 baton demo --servers 12 --cores 0-21 --dir /dev/shm --gateways 2 --rate 5000 \
        --keys 1 --size 300KB --tail 1 --puts 0.22 --new-keys 0.05 --set grace=2s --set code-after=5s \
        --cold-files 8000 --cold-gets 0.5 --await-coding --explain --fault FAULT

| Fault | p99.9, ms | Longest, ms | The slowest calls were due |
|---|---|---|---|
| None, and no move | 71 | 123 | as coding began |
| `wipe` | 130 | 210 | in the first half second |
| `pause` | 106 | 179 | as the server came back |
| `starve` | 90 | 183 | in the first half second |
| `cut` | 108 | 189 | after 1.6 s, and as it came back |
| `cut-some` | 89 | 234 | in the first half second |
| `slow-link` | 91 | 180 | in the first half second |

No attempt failed. Before this change, on a smaller cluster with the Go client, `cut-some` had stalled one download for 2.6 s and broken another after 20.

At `--rate 4500`, which is 70% of those cores, single runs of 9fd704e2 also failed no attempt. Their longest waits, 123 to 134 ms, were nearly all [BBR's](a-calm-tail.md#bbr).

| Fault | None, and no move | `kill` | `pause` | `hang` | `slow` | `starve` |
|---|---|---|---|---|---|---|
| p99.9, ms | 18 | 73 | 70 | 63 | 48 | 26 |

**So the goal of 1.5 times calm is missed.** Most of the slowest calls were due in the first 0.3 s. The generator was late then too, by up to 13 ms on average, so the ten cores that it shared with the gateways may be a part of that.

**What is left is mostly the handover's CPU, and not the victim.** The slow calls had waited for all servers alike. On ten cores that were 90% busy, the move alone took the p99.9 from 58 ms to 187.
A profile through a boundary, on five cores, showed the planning of routes, range deletes, reclaiming and one flush of every index, on top of the pulls. The pacer allows a tenth of a core for each server, which is much where servers share cores.

## Cost
At first a server checked every 60 ms for as long as its lag was over 20 ms. With a hundred servers on four cores that was always, and checkups took 6% of the CPU. It now does so only while it is aside or its peers are quick.
Rests that grew with the lag, up to a second, were tried in three forms. Each left the told lags stale, and in the simulator one of two equally stranded servers then stepped aside. So an overloaded server still checks up to ten times a second.

A server with clients sends about 30 pings a second, and an idle one sends one. Each message has one more byte. The two old tests took 161 lines, and the new rules take 330.
A server with a narrow link and no delay is well again once its clients have left, so it comes and goes about once a second. `TestAServerWithANarrowLinkStaysAside` shows that, and is expected to fail. A hold that grows with each return was not tried.

## Details that the manual leaves out

These hold at format 7, and go with [operate/deploy.md](../../docs/operate/deploy.md).

A server with a bad link or a starved CPU would slow down every client that it gets. So if it takes four times as long as its peers to run and to hear from others, and 20 ms more, it fails `/-/ready` on its S3 port within half a second, and balancers avoid it. If all servers are slow, none steps aside.

It still serves the calls that reach it, and answers 503 within 3 s if it cannot reach their owners. A write that it has already sent on waits up to 20 s for its outcome. The server is ready again about a second after the cause has gone.
