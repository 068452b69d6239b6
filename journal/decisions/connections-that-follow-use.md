# Connections that follow use, and outlast an overload

**Problem.** A move of 5,000 routes among 250 servers on 10 cores failed every call for 150 s, with 65% of the CPU in TLS handshakes. Reading `rpc` showed three causes.

1. Scans are bulk calls, and those had a connection of their own. So a move dialled nearly every pair of servers a second time, mostly to carry a few hundred bytes.
2. A handshake that took 5 s was thrown away, and begun again 50 ms later.
3. A connection that was silent for 1.6 s was closed. A peer that is short of CPU is silent too, and its reward was a handshake with every server.

The first starts an overload, and the other two feed it.

## The rules now

- **One connection to a peer.** Small calls get a second only once the first has 512 KiB of bulk in flight, and for a minute after. While that one is dialled they use the first, unless it is crowded at that moment. So idle bulk puts no handshake into a failover.
- **Failing a call and closing a connection are two decisions.** Calls to a silent peer fail after 1.6 s as before, and then at once. The connection is closed only if the kernel is retransmitting (`TCP_INFO`), which means that the machine or the link is gone. A paused or starved process's kernel acknowledges, and the first byte ends the silence. After 15 s it is closed anyway, since a proxy can acknowledge what it cannot deliver. A handshake gets those 15 s too.
- **Handshakes take turns to compute,** on a quarter of the threads. One that waits for the network holds no turn.
- **Each failed handshake in a row doubles the wait,** up to 2 s. A closed port is still tried every 50 ms: that costs nothing, and a restarted server is wanted at once.
- **A connection closes when it is idle,** under the lock that adds calls, so no call is lost. That replaced a timer of 5 s within which a late call had to end. A client with more connections than its share of the descriptors closes the idlest first.
- **Only connections that are owed something are checked at a tick.** All of them used to be, five times a second.

## What it gained

`taskset -c 14-17 baton demo --servers 100 --rate 400`, which has the same 4% of a core for each server. One run each, on a 32-vCPU AMD EPYC VM that other work shared.

| | Failed calls | Failed attempts | p50 | p99.9 | CPU for each call |
|---|---|---|---|---|---|
| f375ef6 | 0 | 188 | 2.9 s | 32 s | 16.7 ms |
| These rules alone | 0 | 75 | 1.3 s | 10 s | 11.9 ms |
| ee127047, with other changes to repair and the frames | 0 | 40 | 5.7 s | 15 s | 12.4 ms |

Handshakes were 0.1% of the second run's profile. But in all three runs the order for the move got no answer, so no server was killed, and the routes may not have moved. Nor did f375ef6 collapse as it had.
At `--rate 200`, with the rest of this release, the move was complete after 20 s and no call failed. The p99.9 was 6.6 s.

**The goal at 250 servers was missed.** `baton demo --servers 250 --rate 500` ran once for each program, side by side, on 10 cores each of a like VM.

| | Failed calls | p50 | p99.9 | The move |
|---|---|---|---|---|
| f375ef6 | 0 of 21,960, but one key had no answer for 61 s | 6.0 s | 61 s | ran |
| These rules, with the rest of this release | 43 of 8,082 | 1.1 s | 21 s | its order got no answer, which ended the load early |

That run was not profiled. At 100 servers and 200 calls a second, handshakes took 0.2% of the CPU and S3's handlers 2.5%. Following other servers' logs took 16%, and the servers' checkups of themselves 6%, without the answers to their pings. The checkups quickened as the machine slowed. The controller found a server down 206 times. So the bottleneck is now the work that a server does whatever its load, which 4% of a core does not cover. [That was mended later](an-overload-must-not-feed-itself.md).

A partition heals as soon as it did. In a network namespace where `nft` dropped everything for 0.5, 1, 1.4, 2, 3.3 and 7.7 s, the first call got through 59, 428, 26, 639, 486 and 275 ms after the heal. Before, it was 79, 399, 26, 617, 507 and 274.

## A cheaper handshake

`go test -run - -bench Handshake ./internal/proto/rpc` on one core of that VM: CPU µs for both ends, with the socket and one call. Each variant is a line in the `tls.Config`.

| | Three runs | Kept |
|---|---|---|
| As it was | 1,318; 1,348; 1,236 | |
| The peers' own certificate is a root, so its signature is not checked again | 1,083; 1,103; 1,342 | Yes |
| That, with resumed sessions | 1,138; 1,159; 1,154 | No |
| That, with X25519 alone | 966; 769; 771 | No |
| That, with P-256 | 819; 733; 617 | No |

The guess was that resuming would halve the cost. Go resumes only with a fresh key exchange, and a ticket costs about what two signatures do. The last two rows give up the post-quantum key exchange, for a third of a cost that no longer shows.

## Not built

- **A limit on dials under way.** A lost zone's dials would fill it, each for a second, and the dials that the failover needs would wait behind them.
- **One connection for both directions.** It halves the handshakes again, but a server would have to know a caller's address to be true.

**Cost.** A small call can wait behind up to 512 KiB, or once behind a large answer whose size nobody knew. A stranger on the peer port now holds a descriptor for 15 s, and not 5.
