# Two ways to take bytes past the coordinator that lost

At a6fdd5b9 every byte passes through a coordinator on its way between a gateway and its holders, and [that fills the servers' links](../runs/where-the-time-goes-in-format-6.md).
The chosen design lets servers keep every decision. A gateway reads a blob from its holders with a **pass** that a server has sealed, and **pushes** an upload's other two copies into its holders' memory, which store them only when the server says so.
Two designs that gain as much were turned down: a coordinator with no disk in the gateway's place, and uploads by receipts. Rules B1 to B5 are in [Bytes](../../docs/internals/bytes.md).

## What it can gain
Twelve servers of 8 vCPUs and fourteen load machines ran the main job's load flat out. The last three rows took turns on one cluster, three times for 15 s each. Every answer was checked.

| | Calls a second | Sent by servers, for each byte | CPU for each call, with the gateway's, µs | A typical PUT, ms |
|---|---|---|---|---|
| a6fdd5b9, one run | 8,400 | 2.2 | 4,190 | 173 |
| A coordinator keeps a copy itself (a fix of one line) | 9,500 (9,260 to 9,980) | 2.0 | 3,970 | 188 |
| And reads go direct | 14,000 (13,740 to 14,080) | 1.5 | 3,400 | 216 |
| And uploads go direct | **18,400** (17,750 to 18,930) | 1.0 | 2,770 | **52** |

"Direct" there was [diskless-coordinator.patch](../patches/diskless-coordinator.patch): a whole coordinator with no disk, beside the client. **That is the yardstick, and not the design.** It holds the cluster's secret, so one stolen application host could destroy every version of every file.
It also needs the whole config, a heartbeat, a share of each quota and a place among the witnesses, which thousands of gateways cannot have.

**Most of the gain remains if servers keep every decision.** [passes.patch](../patches/passes.patch), on top of the other two, is a rough model of that. It is unsafe, and its uploads go by receipts, which are [rejected below](#why-the-gateway-does-not-store-blobs). These took turns on another such cluster, three times for 12 s each.

| With the fix of one line | Calls a second | A typical PUT, ms |
|---|---|---|
| Today's gateway | 7,300 (7,160 to 7,490) | 224 |
| Reads by passes | 10,050 (8,600 to 10,670) | 180 |
| And uploads straight to the holders | 13,050 (10,990 to 13,730) | 102 |
| The yardstick | 14,390 (11,590 to 15,330) | 66 |

## Why the gateway does not store blobs
Write passes, receipts and a commit with no body are **not worth their risk.**

- **Freeing assumes that a blob belongs to one attempt.** Attempts at two servers would share blobs. One that gives up releases them (B4), though the other has been acknowledged. A commit that is repeated under a new reservation can name freed blobs, or another version's (V10).
- **The sweep goes by the key that is stored with a blob.** A part's key comes from its reservation, which is renewed at the last byte. Under the wrong key, B5 frees a live part.
- **No server would attend the upload,** to keep its era open (B2), keep its multipart upload from expiring, move it off a sick holder, or release it when the gateway dies.
- **No server would see the bytes.** Chunk signatures need the client's secret. A wrong ETag would be stored, and a standby would refuse that file for good.

Pushes put the same bytes on the servers' links, and add no way for a blob to be named or to die. Their price is that servers still hash each body, and a hedged upload is sent again in full. [Their own page](pushes.md) has the figures.
