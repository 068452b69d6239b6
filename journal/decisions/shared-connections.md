# A gateway's reads share connections

## The problem
A gateway had a connection for each call in flight. [At full size](../runs/where-the-time-goes-in-format-6.md), one that fell behind dialled until it had no descriptors left.
And reading straight from holders would multiply its calls. [Rule G1](../../docs/internals/gateway.md) gives its reads and reservations one or two connections to each server.

The aim was that no call should get dearer. Counting both ends, 4 KiB got 9% cheaper, and 300 KB stayed about level, as did large downloads with TLS. **It was missed for large downloads without TLS,** which got 11% dearer.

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
A quiet AMD EPYC VM of 32 vCPUs ran six servers of 8f649d57, the load, and the gateways of a6fdd5b9 and 8f649d57 in turns. So the servers differ only in the path.
Each cell is the median and range of three runs of 3 s, old and then new. The old gateway always went first. A run of large downloads has only 73 calls.

    journal/runs/gateway-cells.py [--tls] --rounds 1 --seconds 3 NEW OLD NEW

| | The gateway, µs | The servers, µs | p99.9, ms |
|---|---|---|---|
| 4 KiB, 22% PUTs | 434 (420 to 442); 416 (414 to 445) | 1,306 (1,296 to 1,401); 1,175 (1,173 to 1,284) | 8.3 (7.9 to 9); 7.9 (7.8 to 8.5) |
| 300 KB, 22% PUTs | 664 (642 to 678); 660 (651 to 682) | 2,717 (2,591 to 2,792); 2,615 (2,589 to 2,719) | 18 (17 to 21); 19 (19 to 22) |
| GETs of 32 MiB | 15,200 (14,500 to 15,600); **24,200** (24,200 to 25,600) | 68,600 (66,000 to 69,700); 68,600 (66,300 to 70,500) | 52 (49 to 52); 55 (55 to 57) |
| GETs of 4 KiB beside those | 606 (574 to 611); **692** (677 to 756) | 1,603 (1,515 to 1,614); 1,586 (1,517 to 1,661) | 10 (7.7 to 12); 8.2 (7.3 to 8.3) |
| 4 KiB, TLS to the servers | 449 (429 to 449); 444 (414 to 459) | 1,371 (1,318 to 1,373); 1,226 (1,136 to 1,282) | 8.7 (8.5 to 8.9); 8.7 (7.5 to 9) |
| 300 KB, TLS | 841 (839 to 870); 855 (850 to 875) | 2,832 (2,788 to 3,427); 2,843 (2,823 to 3,000) | 19 (19 to 35); **29** (21 to 35) |
| 32 MiB, TLS | 47,000 (47,000 to 49,900); 39,000 (38,400 to 39,700) | 79,200 (78,400 to 81,500); **87,000** (80,000 to 87,900) | 80 (78 to 102); 93 (88 to 116) |
| 4 KiB beside those, TLS | 1,000 (993 to 1,037); 878 (846 to 913) | 1,686 (1,684 to 1,739); 1,801 (1,659 to 1,908) | 20 (12 to 23); 8.5 (8.1 to 9) |

Small calls do not wait behind large ones, at least on loopback. No run had a real network, with its round trips and losses.
The figures below are from the four busy Xeon cores. There a large download cost the gateway a third more, and 300 KB saved the servers 6%, or 10% with TLS.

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

## Small downloads that found no memory

A tester (a model) found that slow downloads of up to 1 MiB broke off ten to twenty times as often as before, once a gateway had no memory to hold them. On a connection of its own, the kernel had been holding the rest of such a file. On a shared one it stayed with the server.
Such a download is now asked for again on a connection of its own. Deciding beforehand would spare that request, but memory can run out between the question and the answer, and reserving 1 MiB for every GET would send a backlog to the dialler.
[The tester's runs](../runs/an-outside-check-of-format-7s-first-steps.md) have the counts. A few still break off, as at a6fdd5b9, which is now a known issue.

## A handler's panic

`TestTheProgramNeverRecoversFromAPanic` forbade every `recover`, since net/http had the only one that was wanted. A call on a shared connection does not pass through net/http.
With no `recover` there, a bug that one GET can reach would end a server for each attempt of the gateway. So the test now allows exactly one, in `mux/httpserver.go`. It logs every panic, and knows no `http.ErrAbortHandler`, so a panic is still no way to return. A second reader (a model) calls that a narrow easing: the test does not say where in that file the `recover` is, or that it logs.

## Details that the manual leaves out

These hold at format 7, and go with [internals/gateway.md](../../docs/internals/gateway.md).

The gateway proves its access key in a handshake, and the server checks for each message that the key still holds. A server that shares no connections answers with no challenge.

    GET /-/live    Upgrade: baton-mux/1    →  200, Baton-Challenge: RANDOM, Baton-Cluster: NAME
    GET /-/live    Upgrade: baton-mux/1
                   Baton-Proof: KEY MAC    →  101

The MAC covers the challenge, so that it cannot be replayed. It covers the cluster's name, since a restored copy has the same keys. And it covers the TLS session, so that one server cannot use the proof at another.

A call is then one message, and a stream of bytes in answer. [`frame.go`](../../internal/proto/mux/frame.go) lists the kinds of frame. A malformed one closes the connection.

    kind: uint8 | call: uint64 | length: uint32 | count: uint32 | payload

| Danger | Rule |
|---|---|
| A slow client fills the connection | A server sends only what a call has credit for. It treats a call without credit as [any slow client](../../docs/internals/load.md#memory). |
| Slow clients fill the gateway | Credit comes from one pool, of which long downloads get half. |
| A small download gets no credit, and would be lost with its server if its file is replaced | It is asked for again on a connection of its own, whose socket takes the bytes. |
| A small answer waits behind large ones | Small frames go first. While 512 KiB are on their way, new calls take a second connection. |
| A paused gateway holds a server's memory | No handler waits for the socket. Once the queue is full, the server reads no more requests. |
| A gateway takes all of a server's connections | Each call counts as a connection of its client's key. |
| A revocation ends all of a gateway's shared connections at once | A call whose answer has not begun is sent again, on a connection of its own. |
| A connection dies silently | The gateway retires it after 1.5 s of silence. Its calls are hedged but go on waiting, since a paused server may be the only one that still has a replaced file. |

While a gateway's own machine or link is slow, it lengthens all its timeouts by a [grace](../../client/grace.go). Otherwise it would answer a full link with more requests.
