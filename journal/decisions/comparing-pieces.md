# How a holder learns what it lacks

## The problem

Once bytes left the routes, records no longer told a server which blobs it should have. A holder has to find that out from the group's other members,
and the answer decides when old holders may be destroyed. We wanted four things of it: an idle group costs nothing, a restart costs what it missed,
a missed third copy follows in a second or two, and no copy is written twice. The model of the rules compares whole sets, and says nothing of cost.

## What we weighed

Only the last row was built. The costs of the others are arithmetic, for a group of 100 GB in 300 KB pieces: 333,000 ids of 16 bytes.

| | Idle | Under writes | After a restart | Why not |
|---|---|---|---|---|
| Whole lists | 5.3 MB for each member, each time | The same | The same | Too much to do twice a second |
| Digests of ranges of ids | One digest | Every range that is being written or dropped differs | The ranges that differ | See below |
| **Cursors into each member's order of arrival** | Nothing | 16 bytes for each piece and pair | What it missed | |

Digests are attractive because they keep no state about other servers, so a rollback cannot void anything. Three things spoke against them.

- Drops reach the members at different moments, and overwrites drop blobs of every age. So under a steady load old ranges differ too, and each difference looks like a missing piece
  until it has been listed. An order of arrival does not see drops at all.
- Ids sort by era and are random within one. All new pieces fall in the newest range, which never agrees while writes go on, and would be listed whole each time.
- The store would have to keep a tree of digests up to date in every commit, or scan for them. The order of arrival is one more row for each piece.

The price of cursors is that they are a claim about two disks. The member's side was there already: a position names the start that wrote it, as the records' change log does,
so an old disk cannot continue it. For the holder's side we put the cursors in the group's own value on the group's own disk. Whatever loses the pieces loses the cursors.
A single damaged piece is the exception. It stays in the store's list of lost pieces and is fetched by id. Voiding the cursors instead would have been less code,
but a power cut can put torn pieces on that list, and every such restart would then have listed whole groups.

## Push, and not polling

Polling each peer, even with one small message, cannot be both rare and quick. A long poll can, but when a link is cut it hangs until its timeout, and that timeout is then the delay of the third copy.
So the member that stored a piece tells the others, and repeats it until they answer. That news is kept only in memory. A crash cannot lose it, because the boot begins an epoch, in which everybody compares.

## One task for each group and member

A dead member then holds up only its own task. All the tasks of a group see the same pieces and each takes those that nobody is fetching yet, so the work divides itself by speed,
with no code that chooses a source. In `TestRepairReadsFromEveryMemberAndEachPieceOnce`, 300 pieces take 300 fetches, and each of three members supplies over a fifth.

## What we got wrong

- The first version waited for the writer's copy only on a comparison's last page, on the theory that a full page is a backlog. With pages of 8 and a writer 0.4 s late,
  47 of 100 copies were fetched for nothing. A page is also full when writes are quick. Answers now carry the member's head, and one wait covers all pages up to it: 0 of 100.
- Saving cursors was a blocking call. It could have reached the store just after the group was dropped, and left cursors with no pieces. We saw this before writing it,
  and gave the store a call that only joins its queue, made under the same lock as the drop.
- Our first script for a rolled-back member passed with the rule broken. The member refetched what it had lost, and a new holder passed the blob on, so two other paths hid the fault.
  The script now blocks both. We knew only because its mutant survived.

## Numbers

On a 32-vCPU AMD EPYC VM, shared with other work (a load average of about 75), with all processes on one disk:

    baton up --servers 4 --dir D
    baton bench --cluster D/cluster.json --size 300KB --puts 0.9 --rate 200 --duration 20s --buckets 4 --keys 50 --keep

| | |
|---|---|
| Saved by the clients | 1,133 MB |
| Written by the servers, records and indexes included (`write_bytes` in `/proc/PID/io`) | 3,529 MB, or 3.12 for each byte |
| Pieces stored, and how many of them by repair | 11,328 and 0 |
| Fetched by a server that was killed and started again | 0 of its 1,867 pieces |
| The same with its `pieces` folder deleted: from serving until `baton_groups_unfinished` is 0 | 1.04, 0.91 and 0.90 s for 560 MB |

That is one run, too short for any space to be reused, and the repair read from the page cache. It shows that the protocol adds no writes and no waits, and is no figure for a disk.

`go test ./internal/server/blob/holder -run Random -seeds 3000` passed. Each seed has four storms of moves, power cuts, stale configs and lost messages, with one lost disk in each.
