# What a gateway costs

## The problem
[The gateway](a-gateway-for-stock-clients.md) first used `http.Transport`, as the Go client does. On two cores of a busy
machine, at 600 calls a second of 300 KB with 22% PUTs, it took 796 µs of CPU a call. HAProxy took 452.

A proxy must read the bytes from one socket and write them to another. On loopback the writer also pays for their
delivery. In a profile of the finished gateway, those system calls take about 175 µs a call, which is the floor without
`splice`. In the first version's profile, most of the rest was waking threads: 13% in `futex`, 12% in Go's monitor
thread, and 20% in the kernel's switches.

## Steps
One run of 8 s each on the busy machine, so only large differences count.

| Step | µs a call |
|---|---|
| `http.Transport`, which hands a request to a writing and a reading goroutine, and copies bodies 32 KiB at a time | 796 |
| A transport that works in its caller's goroutine, on `sys/nonblock` sockets, 64 KiB at a time | 644 |
| `poll` and `getsockopt` in `sys/arrival` made without telling the scheduler. One usual call wakes the monitor thread, which then polls every 20 µs. Servers share that code. | 553 |
| The same with `GOMAXPROCS=1` | 398 |

The transport adds about 350 lines. It still parses with `http.ReadResponse`. It writes the head itself, which deleted
three workarounds for headers that net/http adds or drops. One of those had stood between an upload with no length and
an empty file.

## On a quiet machine
32 vCPUs of an AMD EPYC ran `BATON_CACHE=64MiB baton up --servers 12 --set grace=2s`, one proxy, and

    baton bench --endpoints PROXY --size 300KB --tail 1 --buckets 200 --keys 10 --puts 0.22 --new-keys 0 --rate 3000 --duration 5s

The proxies took turns on one cluster, in the order of the rows, three times. The code was that of 79dce6a1 and a few
minutes of later commits. The runs are short, and HAProxy always met the newest cluster, so trust the proxy's column
more than the cluster's. `baton demo` now prints both, with `--gateways 1` or `--balancer`.

| µs a call: median (range) | The proxy | The cluster |
|---|---|---|
| HAProxy 3.2, with `deploy/haproxy.cfg` | 585 (573 to 616) | 3,344 (3,152 to 4,285) |
| The first gateway, 7a9ff5d0 | 734 (658 to 763) | 3,224 (2,979 to 3,731) |
| **The gateway** | 592 (548 to 697) | 2,964 (2,729 to 3,847) |
| The same with no favourite owners | 597 (580 to 691) | 3,103 (2,973 to 3,713) |
| `GOMAXPROCS=1` | 329 (325 to 331) | Overloaded: the median wait was over 1 s |
| `GOMAXPROCS=2` | 428 (388 to 462) | 3,031 (2,712 to 3,489) |
| `GOMAXPROCS=4` | 488 (483 to 578) | 2,890 (2,880 to 3,687) |
| HAProxy, TLS on both sides | 991 (960 to 1,048) | 3,424 (3,294 to 3,666) |
| The gateway, TLS on both sides | 950 (914 to 1,072) | 3,135 (2,978 to 3,256) |
| The same with `GOMAXPROCS=4` | 827 (816 to 854) | 3,115 (3,066 to 3,486). The p99 was 18, 141 and 966 ms. |

So the gateway costs what HAProxy does, and the cluster took 8 to 13% less in each pair of runs, although every write
now has a reservation.

**A favourite owner.** Each key's calls now go to one of its three owners, unless another has three fewer in flight. One
cache then holds the file. I expected over 10% from that. It gave 8%, 4% and a loss of 4%, so it is barely shown.

## What is left
A core that never sleeps takes 329 µs, and idle cores raise that to 592: each goroutine that becomes ready wakes a
thread. net/http's server starts one for every request, and the client one for every attempt.

- **Setting `GOMAXPROCS` by the load** would save a quarter. The rows with too few threads show the price of a wrong
  guess: seconds of waiting. It was not built. A CPU limit on the gateway's cgroup has the same effect.
- **An HTTP server of our own** would save one hand-off, and would have to be as hardened as net/http's.
- **`splice`** cannot pass TLS, nor keep a body for a second attempt.
