# Fan-out or a chain, and how much to keep in a record

Both were measured on 16 cores of a 32-vCPU AMD EPYC VM (one virtio disk, ext4) that other work shared, on six servers from `baton up`, with
the builds taking turns. Every run is shown. The load is
`baton bench --buckets 8 --keys 250 --zipf 0 --new-keys 1 --deletes 0 --heads 0 --lists 0 --duration 5s`, with the size and `--puts` given.

## Staging a chunk: fan-out stays
A coordinator sends each chunk to all three owners, so it sends two or three copies. In a chain it sends one, and each owner passes it on while it syncs.
Commit 7cdd3d2 builds the chain, against its parent; both wrote with O_DIRECT.

| | Fan-out | Chain |
|---|---|---|
| 300 KB, 22% PUT, a second | 7,774; 9,518; 9,552 | 8,317; 7,243; 8,650 |
| 300 KB PUT, a second | 2,180; 2,809; 2,480 | 2,857; 2,562; 2,661 |
| CPU for that PUT, µs | 2,764; 2,910; 3,025 | 2,472; 2,749; 2,499 |
| One client, 1 MB PUT, median in ms | 4.55; 4.44; 4.60 | 4.68; 4.95; 4.63 |
| Longest wait in the 300 KB runs, ms | 386; 345; 335 | 271; 793; 848 |

The guess was that the extra hop would show plainly for a lone client. It costs about 4%. Throughput is the same within the noise, and the chain
uses about a tenth less CPU, which was not explained: the same bytes cross the same number of connections.

What decides it is the tail. A write needs two of three. Fan-out takes the quickest two without knowing which they are; a chain depends on two
given servers, and can only tell a dead link from a slow disk by a timeout, 250 ms here. Loopback cannot show the chain's real merit, which is
that it spreads the sending over three network cards. But every server coordinates, so that is spread already, unless one client sends to one server.

## The inline limit stays at 16 KiB
An inline body is written with its record, in one round and one sync, and comes back with the query. A blob takes a round and a sync of its own
first. Commit 7941437 sets the limit to 1 KiB, and c59e5a9 to 64 KiB. All loads are 22% PUT, for 4 s.

| Size | Limit | A second | CPU µs |
|---|---|---|---|
| 4 KiB | 1 KiB, so a blob | 55,197; 52,163; 44,192 | 213; 223; 240 |
| 4 KiB | 16 KiB, so inline | 70,605; 62,282 | 160; 178 |
| 48 KB | 16 KiB, so a blob | 41,056; 39,966; 38,184 | 286; 295; 309 |
| 48 KB | 64 KiB, so inline | 43,875; 44,499; 44,262 | 258; 254; 259 |

Inline saves 25% of the CPU at 4 KiB, and still 13% at 48 KB, which was more than expected. The limit stays because an inline body is part of its
record: pulls carry it, and so does every loan, which otherwise moves no old bytes. Four times the limit is up to four times the bytes
that must move before a window settles. That cost was reasoned, not measured.

The first try at 64 KiB (3337f12) failed every 48 KB write: the codec's limit on arrays also bounds byte strings.
