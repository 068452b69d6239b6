# Pushes: a prototype

**Problem.** With direct reads, servers still send 1.5 bytes for each of the clients', since a coordinator passes two copies of each upload on. With pushes the gateway carries those copies.

**State.** [The patch](../patches/pushes.patch) applies to 4e068004, and is not in the product. [On twelve servers](../runs/direct-reads-on-twelve-servers.md#with-a-prototype-of-pushes) it brought the bytes to 1.1, and in one run did not raise the rate.
Find out what bound that run before landing it: more clients, gateways' links, or the waits for late pushes.

## Design
1. The answer to a gateway's reservation (a PUT or part over 32 KiB, format 7) has `Baton-Push: GROUP ENDPOINT...`, for up to 8 groups. Blobs take them in turn. Groups come from `choose`, own group preferred. **No round is added**, since the body already waits for that answer.
2. The first attempt, if it goes to that server and its body is kept, has `Baton-Push: NAME GROUPS`. As the end of each blob goes out, the gateway pushes it, by reference to the kept body. `gateway/content.go` skips aws-chunked framing. A group is left out if a holder has no connection or a backlog of 8 MiB.
3. The server sends `PutPush` (a new kind, on the lane for small messages): the PutCopy, the name, a new key, and a GMAC. **GMAC ran at 7.9 GB/s here and SHA-256 at 1.6** (one run, 1 MiB). The key travels only in the peers' TLS.
4. The holder's pool (`server/blob/pushes`): a sixteenth of memory, a connection may hold no more than it leaves free, 16,384 entries, 2 s. An order waits up to **100 ms** for its push, begun or not. A refused push is remembered, so its order does not wait.
5. On `Absent` the server sends the bytes, from the callback, so a third copy gets them after the answer too. Later rounds and other groups use bytes.
6. The answer says `Baton-Push: used`. After 20 uploads in a row without that, the gateway pushes one in ten (`direct.Trust`, which also replaces the passes' own counter).

**Against direct.md:** pushes have one or two connections of their own to each server, since a frame of 1 MiB would hold up GETs and reservations. That is reasoning, not a measurement. It doubles a gateway's shared connections (47 for 12 servers).

## Local figures
`fleet local --buckets 300 --rate 120`, 12 servers on 3 cores of an overloaded machine; kernel counts over 12 s; one run each. Only the counts mean anything.

| | main | pushes |
|---|---|---|
| Clients to and from the gateway, MB | 463 | 470 |
| Between servers, MB | 318 | **77** |
| Servers to the gateway, MB | 379 | 374 |
| The gateway to servers, MB | 85 | 309 |
| Sent by servers, for each of the clients' bytes | 1.51 | **0.96** |
| Pushes used; missed, in the 12 s | | 671; 0 |
| The same, with the filling | | 9,575; 66 (and 99 expired) |

Flat out with 1 MB files on 6 servers: 2,002 used and 0 missed in the 12 s; 17,123 and 231 in all; 121 of 5,553 uploads wasted some. Every answer was right in all runs that finished. A first run of main printed nothing within its 200 s, and was repeated.
CPU and waits are **not measured**. Expect the gateway to send 3 to 3.6 times as much.

**To watch on separate machines:** servers' `baton_pushes_total{outcome=used|missed|expired|refused|wrong}`; gateways' `baton_gateway_pushed_uploads_total` and `wasted_uploads_total`. If many are missed, try `patience` in `pushes/pool.go`. `fleet table` does not show these.

## Tests that are in the patch
- Units: the pool, the fallback, framing, the frame (plain and TLS), Trust.
- Processes: `TestServersSendNoBytesOfAnUploadThroughAGateway` (small, 10 MiB, parts; plain and TLS).
- Simulator: `TestPushes` (lost, late, repeated, broken and CRC-forged pushes), 150 seeds. Mutants `push-g4`, `g5` and `g6` are caught by seeds 1, 2 and 1.

## Missing before it may land
Product:
1. **A client can send `Baton-Push` through a gateway of 0.6.0,** which forwards it and vouches. It can then pick its groups and make orders wait 100 ms. It cannot store wrong bytes. Seal the suggestion, or put it under the voucher. The new gateway strips the header, which breaks a signature that covers it.
2. **The wait for a push counts as the holder's latency** in `peers`, and holds a place in both windows. One slow gateway can make holders look slow. Have the reply state the wait, and subtract it.
3. Any refusal (403, 412) or lost hedge counts as waste, so one client can turn a gateway's pushes down for all.
4. The pool's sixteenth is not in `memory.Plan` (it reuses the figure of `Bodies`), and a connection's 16 MiB of waiting pushes can outlive the gateway's budget by 250 ms. `Inlet` is for a connection, not a key.
5. A pushed file of several blobs has a copy of nearly all on its server, and uses 8 groups at most. Main spreads it. Measure parts of 8 to 64 MiB.
6. Chunks under about 2 KiB, or a holder that changes after the suggestion, cost 100 ms for each blob. A quiet gateway in a large fleet dials for pushes that it then does not make.

Checks:
7. The simulator's full quick run: it timed out twice on a busy machine. (`TestSeeds` passes with 300 seeds; with 40 it fails only for marks that no seed reached.) Also the other mutants, the whole of `./test`, storms and fuzzers.
8. The simulator models the gateway's side (not `gateway/pushes.go`), and pushes no parts. No mutants for the pool's bounds, the third copy's fallback, the format gate or the stripping of the header. `push-g4-never-expires` really drops a release: rename it.
9. No test on processes of: chunk-signed bodies (unit only), the Go client through a gateway, a paused holder, a revoked key, a forged header, a roll from 0.6.0, versioning, backup, standby, rewind. The new unit and process tests have not been seen to fail without their code. The process test retries until a push is in time.

Docs:
10. CHANGELOG, ARCHITECTURE, `blob/doc.go`, `mux/doc.go`, the list of headers, the gateway's bandwidth and connections in `operate/`, a page in `journal/decisions`. G1's "one or two connections" is out of date.

Size: about 900 lines of product more, and nothing of note deleted.
