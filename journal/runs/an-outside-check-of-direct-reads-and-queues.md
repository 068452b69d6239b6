# An outside check of direct reads, the queues and the upgrade

A model that wrote none of the product ran this check. Its clients and checkers are model-written too, and are not in this repository. They are in Python, but for the client of the guard, which uses `proto/mux`.

**Result.** No run lost an acknowledged write, served a stale version or a wrong byte, or stored a refused write. [Two lockouts under a quota](#two-lockouts-under-a-quota) were found and fixed. [The new front door serves less than the old](#the-door-on-servers-that-share-their-cores) when servers share their cores, which is open.

Each server had its own network namespace, and ext4 on a tmpfs. The VM had 32 vCPUs and a load of 150 to 230, so the rates below only compare builds. Each is of one run.

## The promises

- A write survives any one fault, and a power cut of every machine. A read returns the last acknowledged version or a newer one.
- Corrupt bytes are never served. A moving download outlasts its file and bucket, and never mixes versions.
- A pass reads one blob, for one gateway's key, for 10 s (G2).
- A refused write has changed nothing, and a key is refused for at most 60 s.
- A cluster rolls from 0.6.0 while it serves. A backup and a standby have all its files and versions.

## Downloads through gateways

Files had 17 KB to 40 MB, whole or in parts, with and without versions. Clients asked for ranges around blobs' edges and for parts, stalled for up to 12 s, and hung up. A third of the reads were of files that were being replaced and deleted, with a `grace` of 1 s. Every byte was compared, also of downloads that broke off.
One gateway had 1 GiB of memory, and a second 48 MiB to 1 GiB. Servers were paused, killed and cut off from gateways, connections were reset, and routes moved.

| Commit | Beside that | Downloads | Faults | Resumed | Direct, at the first gateway |
|---|---|---|---|---|---|
| `c830373f` | Drains, hung disks | 9,076 | 28 | 8 | 74% |
| `c830373f` | TLS, rot, a gateway of 0.6.0 | 8,005 | 40 | 26 | 76% |
| `fff91521` | Slow links | 2,566 | 52 | 270 | 38% |
| `fff91521` | Slow links, rot, drains, a third gateway with a known bug | 1,627 | 69 | 254 | 51% |
| `9fdb6a58` | 6+3, two disks, a limit on bytes, a clock out by up to an hour, empty and failing disks | 4,680 | 22 | 88 | 45% |
| `855495bd` | Slow links, TLS, rot, mostly copies | 2,758 | 45 | 227 | 35% |
| `7644943e` | Slow links, rot, power cuts, clocks, coding after 2 s | 1,946 | 50 | 317 | 44% |

Six downloads broke off. Each had over 1 MiB, lost its version, and met reset connections, which the manual allows. The limit refused 344.

**The check can fail.** The third gateway was from before `1e610084`. It served 18 wrong files, and the two beside it none. On fast links few downloads resume, so it takes slow ones to find such a bug.

At `9fdb6a58`, 24 slow downloads of 18 MiB outlasted their files and a drain, and most their bucket too. Then 700 clients stalled at once, and their files were deleted. All got every byte. A first run gave the gateway too little memory to read directly.

## The guard

At `c830373f`, a client with a gateway's key asked every holder for every piece of a blob, once in copies and once coded. Its own pass worked, and had expired half a second after its 10 s.
It got nothing with no pass, an altered one, another key's or another blob's, or once `key revoke` had returned. It got no pass by its own signature, or for a blob that a range cuts. Peers' reads and drops did nothing in any of 16 kinds of frame, and impossible ranges and suspects crashed no server.

## Recorded runs

| Commit | Run | Calls | Faults | Result |
|---|---|---|---|---|
| `c830373f` | Power cuts beside coding and freeing | 63,918 | 10 | Passed. One PUT with its client's own reservation got 500 under no fault, which was not traced. |
| `54158bc9` | The same, with two disks and splits by size | 87,200 | 9 | Passed |
| `7644943e` | The same, with a disk lost in the cut | 39,512 | 8 | Passed |
| `fff91521` | The upgrade, with an old and a new gateway | 27,766 | 11 | Passed |
| `062a6879` | The same, with faults in the mixed fleet | 40,393 | 19 | Passed |
| `fff91521` | Six servers on one core, 214 clients | 70,550 | 15 | **Failed:** calls through gateways were refused or waited. No wrong answer. |
| `2d3c90d5` | The same | 68,603 | 15 | **Failed** alike |
| `855495bd` | The same, 402 clients | 64,553 | 9 | **Failed** alike |

The runs at `54158bc9` and `855495bd` had the fixes below, as far as they had been made.
A standby of 0.6.0 followed each upgrade. Afterwards both gateways, a restored backup and the standby after a switch had the same bytes, tags and versions, of 909 and 1,137 keys.

## Two lockouts under a quota

Both were in `2d3c90d5` too. A bucket had room for two more files, and a client kept deleting what others saved.

| Clients | What happened | The cause | Now |
|---|---|---|---|
| Twelve, which give up after 2 s | After each server had paused for 1.5 s, nearly every PUT timed out until the run ended, 35 s later | A write whose client had left stayed in line for 20 s. It then got the room and did not use it, so nobody was refused either. | It gives up (`a0810b64`), and the bucket recovers at once |
| 150, which wait | With no fault, answers fell to a few a second, and were 500 or 503 | A write that took a hold slept on it for as long as its backoff had grown, up to 1 s | The backoff starts again (`062a6879`): about 280 answers a second |

## The door on servers that share their cores

1,800 clients saved, copied and deleted keys of their own on six servers, and a quarter gave up after 3 s. In thirteen runs no refused write had any effect. The figures are successes in each 8 s at full load.

| Cores for all six | `GOMAXPROCS` | Faults | Before the door, `9fdb6a58` | With it, `855495bd` to `7644943e` |
|---|---|---|---|---|
| 2 | 1 | No | 2,386 to 3,674 | 3,992 to 5,036 |
| 2 | 1 | Yes | 2,078 to 2,714 | 2,692 to 4,430 |
| 1 | 1 | No | | 998 to 1,731 |
| 2 | 8 | No | 2,832 to 5,170 | **1,512 to 2,186** |
| 1 | 3 | No | 296 to 783 | **3 to 486** |
| 1 | 3 | Yes | 212 to 1,861 | **0 to 512**, and 4 to 247 |

So the door gains if `GOMAXPROCS` is low, and refuses too little if a server gets far fewer cores than that. Calls then time out behind it. A guess is that threads which wait in the kernel do not count as waiting goroutines.
Three clients of a quiet bucket got about half as many calls through as before, or fewer, in every pair. In the last row they had no success for 64 s, on different keys and with three faults in that time. The servers recovered when the load ended.

## Not checked

Bytes that are damaged on the way to a gateway, shards with sound checksums and wrong bytes, sessions and public files, and routes of more than a few MiB of records.
