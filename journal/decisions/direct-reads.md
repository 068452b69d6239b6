# A gateway reads from the holders

## The problem
[At full size](../runs/where-the-time-goes-in-format-6.md) the servers' links were full, and servers sent 2.2 bytes for each of the clients'. A byte that was read crossed a link twice: from its holders to the server of the GET, and from there to the gateway.
[A rough model](a-diskless-coordinator-and-receipts.md) served 1.4 times the calls once reads went direct. [Rules G2, G3 and G6](../../docs/internals/gateway.md#direct-reads) are the safe form of that.

## What it gains and costs
On one machine links are free, so these runs show the bytes and the price, and not the gain in rate. **It has not been run on separate machines.**

**Bytes.** Six servers read coded files with no cache. They sent 1.668 bytes for each through a server, and 1.001 through a gateway (`TestServersSendEachByteOfAColdReadThroughAGatewayOnce`).
Under `baton-lab fleet local --rate 200 --buckets 500`, once each and side by side, twelve servers sent each other 59 MB/s before and 43 after, and the gateway 48 and 51. Uploads' copies and coding are most of the 43.

**The old fleet.** A quiet AMD EPYC VM of 32 vCPUs ran a5f3ba7a and direct reads in turns. Each cell is the median and range of three runs. No call failed.

    baton-lab fleet local PROGRAM --rate 2500 --buckets 2000 --duration 10s

| | Before | Direct |
|---|---|---|
| All bytes on loopback, with the clients', MB/s | 2,244 (2,212 to 2,246) | 2,037 (2,031 to 2,095) |
| Downloaded bytes that came from their holders | | 53% |
| The servers' CPU for each call, µs | 3,933 (3,874 to 4,256) | 3,885 (3,782 to 3,906) |
| The gateway's, µs | 547 (530 to 585) | **658** (649 to 669) |
| Median; p99, ms | 4.2 (4.2 to 4.7); 32 (28 to 83) | 4.3 (4.2 to 4.4); 33 (33 to 33) |
| p99.9, ms | 70 (65 to 176) | 54 (48 to 62) |

I expected the servers to save what the gateway spends. At this load they did not, beyond the noise.
The tail beside a paused holder was not timed. In fake time a silent holder costs one hedge of 10 ms, once (`TestASilentHolderCostsAGatewayOneHedgeOnce`).

**Large downloads.** The two gateways took turns before one cluster of six servers, on five busy cores. These are ms of CPU for each GET of 32 MiB, in three runs.

    journal/runs/gateway-cells.py [--tls] --rounds 3 --seconds 3 --scale 0.4 --cells 32m-get NEW OLD NEW

| | The gateway, before | Direct | The servers, before | Direct |
|---|---|---|---|---|
| Plain | 14.2 (13.0 to 14.8) | **17.6** (17.6 to 17.9) | 61.5 (59.4 to 64.8) | 38.8 (36.7 to 39.7) |
| TLS to the servers | 30.6 (29.7 to 31.5) | **34.5** (32.7 to 35.8) | 80.6 (73.9 to 82.1) | 53.3 (48.8 to 53.3) |

So the sum falls by a fifth to a quarter. But [the gateway's own cost of a large download](shared-connections.md#why-a-large-download-costs-the-gateway-more) is not mended: one goroutine still reads and another writes, and it now checks the checksums too.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where passes travel | In frames of their own, beside the bytes | Within the body, they would have gone through the server's spool and its count of the length. The gateway could not have looked for the next pass without waiting. |
| A later blob fails | The server sends all the rest | Asking for one blob puts its bytes behind later passes, and leaves a slow client a round trip and a failed read for each. One switch reuses the server's read-ahead and spool as they are. |
| Some blobs of a file are at hand | Passes for all of its whole blobs, or for none | Bytes may only follow the receipts of earlier passes, so each blob at hand would have drained the three reads that are ahead. |
| A range that cuts a blob | Relayed, below eight blobs | Its ends and its middle are fetched in turn, where a server fetches three at once. The eight is reasoned, and not measured. |
| Holders that only this gateway cannot reach | A hedged GET takes no passes | A timer of its own for the first blob would have been a second kind of hedge, with a second budget. |
| A shard with sound checksums and wrong bytes | The gateway names the shards that it had | If it only repeated the GET, the server would choose shards of its own, and might never meet the wrong one. |
| A holder's answer | A callback, and one buffer | A goroutine for each of three shards would be woken three times for each GET. |

## What went wrong
**A download that moved to another server could get wrong bytes.** The body kept what a `Read` had left of a shard, and `Lend` passed over that. The Go client reads to skip what the first server has sent meanwhile, and then lends.
The simulator did not see it, since it puts a body together by code of its own. Another developer (a model) met it under a limit on bytes, within minutes. The body now has one position, and `TestDirectDownloadsThatMoveBetweenServersHaveTheRightBytes` showed the bug in one run of two.

## Details that the manual leaves out

These hold at format 7, and go with [internals/gateway.md](../../docs/internals/gateway.md).

The server sends the bytes itself:

- for a blob that the range covers only in part, since a pass would show the bytes around a signed range;
- where passes would cost more than they save, as for a small read, or one whose blobs the server has at hand;
- for a hot file of up to 4 MiB, which it caches, or every gateway would fetch and decode it;
- for a file that is flagged as lost or is from format 1, since only a server can look for its bytes.

| When | The gateway |
|---|---|
| It cannot get the first blob | Repeats the request without passes. After five such failures in a row, it tries passes for only one download in 50. |
| It cannot get a later blob, has no memory for it, or the pass has expired | Has the open call send all the rest |
| The download's server fails | Resumes at another, with passes again |
| A holder is late | Asks another, out of its budget for hedges |
| The whole GET is late | Hedges to another server without passes, in case only this gateway cannot reach the holders |
| Shards have sound checksums, but do not fit each other | Decodes from others, and tells the holder of the wrong one, which checks and replaces it |
