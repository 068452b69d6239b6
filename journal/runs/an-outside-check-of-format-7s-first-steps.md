# An outside check of format 7's first steps

A model that wrote none of the product ran this check. Its recorder, checker and cases are model-written too, in Python. They share no code with Baton, and are not in this repository.

**Result.** No run lost an acknowledged write, or served a stale version or a wrong byte. One promise broke: [a download of up to 1 MiB can break off](#a-small-download-can-break-off). It did so in 0.6.0 too, but far less often. A fix has brought it near that rate again. One recorded run failed on a known issue.

Everything ran on 16 vCPUs of a VM with 32, up to six clusters at once. Each process had its own network namespace, and ext4 on a tmpfs. Other tests shared those vCPUs, and the VM's load was 90 to 180, so the runs say little about speed.

## The promises

- A write survives any one fault. A read returns the last acknowledged version or a newer one, and no deleted file returns.
- Each acknowledged save of a versioned key is one version, and a refused one is none.
- An abandoned write undoes no later one, also when a gateway has held it back.
- Through a gateway, a server's fault fails no call and holds none up. A download never mixes versions.
- A revoked key is refused at once. A key is refused for at most 60 s, and a quota holds.
- A second server may be lost once `wait --until complete` has returned.
- The upgrade from 0.6.0 keeps all data, and the cluster serves meanwhile.

## Recorded runs

Each gave orders, put faults near their boundaries, and had every answer checked against the record. Ten made 585,443 calls under 193 faults. The checker caught all 48 answers that were forged into one record.

| Run | Commit | Calls | Faults | Result |
|---|---|---|---|---|
| Any fault | `cc1a1cc0` | 67,465 | 27 | Passed |
| What a gateway hides, on four servers | `cc1a1cc0` | 72,015 | 14 | Passed |
| Hot keys and floors each second | `cc1a1cc0` | 61,704 | 15 | **Failed:** a known issue |
| Overlapping faults, where only safety is promised | `cc1a1cc0` | 44,649 | 46 | Passed |
| The upgrade from 0.6.0 | `cc1a1cc0` | 42,812 | 10 | Passed |
| The same, with orders and faults among mixed servers | `cc1a1cc0` | 101,441 | 25 | Passed |
| Power cuts beside a dead server, on four | `21ca2d7f` | 60,323 | 5 | Passed |
| Further faults beside stand-ins, on nine | `2199122f` | 64,511 | 31 | Passed |
| Changes of versioning, and faults of gateways | `2199122f` | 18,111 | 12 | Passed |
| Full disks | `2199122f` | 52,412 | 8 | Passed |

In the failed run, writes into the last 0.3% of a quota waited for 37 s after a power cut beside a dead server. That matches `TestRestartsLockNoPartOfAQuotaBesideADeadOwner`. The run of power cuts was made to compare the two programs. Only 0.6.0 showed such waits there, and it also failed one Complete.

Two runs ended early. In that of power cuts, one of four servers was drained, so a dead one had no stand-in. 0.6.0 did the same. In the other, all disks were full, so `wait --until complete` timed out, as it did in 0.6.0.

With full disks, the first 150 s had 165 answers of 503 and 61 timeouts, against 180 and 42 in 0.6.0. The checker allows those beside a 507.
In the run on nine servers, an abandoned write that a cut had held back landed on a later one. The [guarantees](../../docs/reference/guarantees.md#writes-that-their-clients-gave-up) name that limit.

## Cases for the new code

These ran on the same three commits, with five or six servers and two gateways.

| Case | Size | Result |
|---|---|---|
| Downloads of 100 bytes to 9 MB beside overwrites, with ranges and slow readers. A server is paused, killed, stopped or cut off, or its connections are reset. | 16,845 downloads, 16 faults | Every byte was right. Three of over 1 MiB broke off when the gateways' key was revoked, as the manual says. |
| The same, with 150 slow readers and gateways of 64 MiB | 10,068 downloads, 12 faults | Every byte was right. **38 broke off**, at least two of them under 1 MiB. Five PUTs of 3 or 9 MB got 503 amid resets. |
| Reads with a client's revoked key | 160 in those two runs | All got 403. |
| A gateway is stopped for up to 3.5 s at a time. Clients give up, and write again elsewhere. In two of three runs, 600 readers also load it. | 2,902 abandoned writes, 66 stops | None undid a later write. |
| 690 clients flood one versioned key, beside moves and pauses or kills | 192,673 saves, 15 faults | Each of 34,104 answers of 200 was one version, in order. No 503 was any. Gateways gave 28 answers of 500. |
| A holder is dead, paused or full, and the writer is killed amid its answers. After `wait --until complete` the writer loses its disk, and another server dies. Or the holder is cut off from the writer, who stays dead. | 4,763 files, 16 rounds | All were read whole with two servers down. |
| A server pauses beside 24 clients that upload 8 MiB | 8,742 calls, 4 pauses | None failed, or took over 0.5 s. |
| Copies of 60 MiB over slow links, with a pause or a kill in four | 6 copies of 1.5 to 4.4 s | Each named its one version, and its source's. |
| A zone is drained, wiped and put back. Then each zone is killed in turn. | 1,589 files | All were read whole. |
| `top` and `trace` beside a paused server, with bad flags, and with control characters in a key | 7 commands | They named the silent server, refused the flags, and quoted the key. |

In 50 s of that flood, the key took 8,496 saves. In 0.6.0 it took 713, and gateways gave five answers of 500. Those two runs were not side by side.

## A small download can break off

The manual said that only a download of over 1 MiB breaks off if its file is replaced and its server dies. A gateway holds a smaller one whole, but only if it finds the memory. Slow readers of one bucket can take all of that bucket's share.

Slow readers took 1 to 8 s for files of 300 KB to 1 MiB, which were overwritten about twice a second. A tenth of the downloads were of a 9 MB file that never changed. Servers were killed ten times in each run. The two programs ran side by side.

| A gateway's memory | Slow readers | Broken off at `21ca2d7f` | In 0.6.0 |
|---|---|---|---|
| 64 MiB | 150 | 43 of 1,015 | 3 of 1,059 |
| 400 MiB | 300 | 41 of 2,311 | 2 of 2,192 |

The suspected cause: on a connection of its own, the kernel's buffers usually had the rest of the file. On a shared one whose pool is spent, a call runs only 32 KiB ahead, so the rest dies with its server.
Revoking a gateway's key broke such downloads off too.

Since `c2e8e1f9`, such a download gets a socket of its own. The two cases then ran again, with twelve kills each on a quieter machine, and 5 of 1,385 and 5 of 2,847 broke off. So it is rare again, but not gone.
In the first of them one PUT got 500, probably because it found no memory and so stayed with its server.

## Not checked

- TLS, stock SDKs, the Go client, presigned URLs and forms.
- Backups, the mirror, events, lifecycle rules, rewind and the standby.
- Malformed frames on a shared connection, and whether a team's key can use `top` or `trace`.
- A gateway at its limit of connections, and a copy that takes over 20 s.
- Slow disks, faults of over 60 s, more than nine servers, and the default timers: renewals and coding were hurried.
- Where copies lie, apart from the reads with servers down. Speed, and any commit after `2199122f` but that fix.
