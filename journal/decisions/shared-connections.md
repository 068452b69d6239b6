# A gateway's reads share connections

## The problem
A gateway had a connection for each call in flight. [At full size](../runs/where-the-time-goes-in-format-6.md), one that fell behind dialled until it had no descriptors left.
And reading straight from holders would multiply its calls. [Rule G1](../../docs/internals/gateway.md) gives its reads and reservations one or two connections to each server.

The aim was that no call should get dearer. That was met for small files and with TLS, and **missed for large downloads without TLS.**

## Which carrier
Four cores of an Intel Xeon VM, whose other cores were busy. Both ends ran in one process, with four GETs in flight, and the reader copied each body. These are µs of CPU a call, as the median of three.
Apply [carriers-benchmark.patch](../patches/carriers-benchmark.patch) at 509c8ae1, and run `go test ./internal/gateway -run '^$' -bench Carriers -benchtime 0.4s -count 3`.

| | 4 KiB | 300 KB | 32 MiB | 4 KiB, TLS | 300 KB, TLS | 32 MiB, TLS |
|---|---|---|---|---|---|---|
| A connection for each call | 36 | 98 | 12,200 | 67 | 428 | 33,700 |
| net/http's HTTP/2, with frames of 512 KiB | 105 | 429 | 30,500 | 144 | 628 | 55,000 |
| `proto/mux` | 47 | 196 | 22,800 | 59 | 595 | 42,300 |

- **HTTP/2** costs up to 2.4 times what `proto/mux` does. It also has one size of window for all streams, and a write that passes its deadline ends the stream. The spool for slow clients needs to go on after that.
- **`proto/rpc`** was not measured. It delivers whole messages, with no credit for each call, and its handshake is the cluster's mutual TLS. Those are the three things that would have had to go.
- **`proto/mux`** was chosen. A stream is a `net.Conn` to its handler, so the server's spool, turns and deadlines needed one new branch.

This bare transport is dearer than a connection for each call at most sizes. In the product it spares the copy, and the server spares net/http's parsing, its background read and the dating of each read.

## What a call costs
The same four cores ran six servers of 6300ccc8, the load, and the gateways of a6fdd5b9 and 6300ccc8 in turns. So the servers differ only in the path. The machine was overloaded by other work, so trust the CPU more than the waits.
Each cell is the median and range of three runs of 3 s, old and then new.

    journal/runs/gateway-cells.py [--tls] --scale 0.4 --seconds 3 NEW OLD NEW

| | The gateway, µs | The servers, µs | p99.9, ms |
|---|---|---|---|
| 4 KiB, 22% PUTs | 315 (292 to 326); 309 (307 to 311) | 1,035 (989 to 1,047); 962 (962 to 995) | 18 (16 to 27); 16 (14 to 42) |
| 300 KB, 22% PUTs | 524 (519 to 545); 541 (519 to 541) | 2,323 (2,158 to 2,402); 2,184 (2,158 to 2,279) | 39 (25 to 49); 24 (24 to 42) |
| GETs of 32 MiB | 11,800 (11,200 to 11,800); **15,500** (15,200 to 16,100) | 63,300 (60,000 to 66,400); 61,200 (60,900 to 63,600) | 53 (48 to 56); 53 (51 to 57) |
| GETs of 4 KiB beside those | 485 (424 to 522); 502 (465 to 535) | 1,427 (1,263 to 1,645); 1,353 (1,275 to 1,469) | 13 (13 to 19); **17** (14 to 24) |
| 4 KiB, TLS to the servers | 353 (350 to 392); 353 (352 to 375) | 1,099 (1,070 to 1,230); 1,045 (1,015 to 1,128) | 17 (15 to 34); 18 (12 to 77) |
| 300 KB, TLS | 778 (723 to 789); 706 (684 to 795) | 2,831 (2,627 to 2,930); 2,544 (2,395 to 2,765) | 55 (52 to 228); 39 (38 to 307) |
| 32 MiB, TLS | 32,400 (27,600 to 33,300); 29,700 (27,600 to 29,700) | 72,400 (67,300 to 75,800); 69,100 (68,500 to 73,900) | 92 (80 to 102); 86 (84 to 102) |
| 4 KiB beside those, TLS | 687 (679 to 724); 712 (708 to 716) | 1,563 (1,477 to 1,608); 1,604 (1,600 to 1,666) | 27 (25 to 29); 29 (23 to 29) |

**A gateway that is stopped for 1 s** under 2,000 GETs a second (`--scale 0.5 --cells 4k-get-paused`) then dialled 1,080 times (958 to 1,325), and now never. It ended with 1,053 connections to servers, and now with 89, most of them left from saving the files. Its p99.9 fell from 1,140 ms to 1,012.

## Why a large download costs the gateway more
One goroutine reads the connection, and another writes to the client, as a rule on another core. In a profile the kernel's copy to the client took twice as long, and its copy from the server a third longer.
These gateways ran side by side under equal loads, once each, so only large differences count.

| Tried | 300 KB, µs | 32 MiB, ms |
|---|---|---|
| A connection for each call | 541 | 10.7 |
| The frames' buffers lent through the Go client, as it is now (`client.Lender`) | 593 | 15.5 |
| And sized in powers of two, so that fewer are in use | 577 | 15.4 |
| And the reader yields after a large frame, so that the writer stays on its core | 560 | 13.9 |

- I took the copy out of the frames for the whole gap. In runs of their own, lending took a large download from 1.37 to 1.25 times the old cost, which is within their noise.
- Frames of 256 KiB with a window of 1 MiB changed nothing.
- Yielding was left out. It puts the reader behind every other goroutine, which on a busy gateway would hold up all of that server's calls.
- Sending long downloads over connections of their own would close the gap, for another round trip and another query. It was not built, since direct reads will bring those bytes as blobs on the shared connections.

## What went wrong
- **A revocation failed a call.** It ends the connections to all servers at once, and a call failed over through each of them. A call whose answer has not begun now goes again on a connection of its own.
- **A copy's reservation failed.** net/http gives an empty answer `Content-Length: 0`, and the client takes a copy's answer with no length for one that is still at work.
- **net/http forgets an upgraded connection.** Its `Shutdown` does not wait for one, and the limit on connections no longer counted it.
- **Relays that read HTTP go blind.** One that rewrites the addresses in routes, to keep a gateway behind it, must now do so on the shared connection too.

The simulator does not run the front end, so G1 has no mutant. Ten edits that each break one of its rules were tried once, and the tests caught each.
