# A gateway reads from the holders

## The problem
[At full size](../runs/where-the-time-goes-in-format-6.md) the servers' links were full, and servers sent 2.2 bytes for each of the clients'. A byte that was read crossed a link twice: from its holders to the server of the GET, and from there to the gateway.
[A rough model](a-diskless-coordinator-and-receipts.md) served 1.4 times the calls once reads went direct. [Rules G2, G3 and G6](../../docs/internals/gateway.md#direct-reads) are the safe form of that.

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
