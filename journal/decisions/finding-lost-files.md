# Finding lost files, and remembering them

## The problem

At `2b4720e` nothing compared records with pieces. Repair compares a group's members with each other, so a blob that all three had lost looked like one that had never existed.
`status` said "0 groups short". The only witness was a reader, who tried for 20 s and was then told to try again.

Three things were needed: a verdict that is never false, a way to apply it to every file, and a place to remember it.

## The verdict

A missing piece proves nothing (rule B3): the file may have been replaced, or its group may be moving. Rule D6 closes each gap with one condition, and each has a test that fails without it.

| Left out | What is then called lost | Mutant |
|---|---|---|
| The record is read again, after the holders have answered | A file that was replaced while its reader paused | `lost-without-a-second-read` |
| Every holder answers | A file whose last copy is on a server that is down | `lost-by-two-holders` |
| The epoch is complete | A file whose last copy is on a former holder | `lost-under-an-incomplete-epoch` |
| The controller says that the epoch is the latest | A file that was stored under an epoch which neither the asker nor the old holders have heard of | `lost-under-an-old-epoch` |

Our first thought was that the last was needless. A holder answers only under the latest epoch that it knows, and until it knows a later one it has handed nothing on.
That covers blobs that were in the group, but not one that a better-informed writer put on three new holders. So a verdict costs one call to the controller, and none is given while the control plane is down.

A reader asks for a verdict only after every member has said "absent". After a timeout it does not, since the census would wait for the same server again and delay a read that may yet succeed.

In 500 storms with audits running beside the orders, 226 saw an audit through, 38 found a file short, and none called one lost (`go test ./internal/check/sim -run 'TestSeeds$' -seeds 500 -v`).

## Where the verdict is kept

`status` must count a lost file until it is deleted or replaced, through restarts and handovers, and the config may hold no names. We weighed these on paper, and built only the last.

| Place | Why not |
|---|---|
| A count in the config | Nothing would tell it that a deleted file was one of those counted, or that two readers had found the same file. |
| A list on the server that found it | It dies with that disk, two servers count one file twice, and each must keep reading the record to learn of a deletion. It would also keep a deleted file's name. |
| A record of its own, under an internal name | Handovers would carry it. But quotas, the walk over uploads and deleting a bucket all look at such records, and something must still delete it after the file. |
| **A flag on the file's own record** | Chosen. |

The flag is written by a round that commits the value which it finds, as migration does. The origin stays, so users see the same version. Replication, handovers and erasure need no change,
and a new value has no flag, so a deletion or an overwrite ends the count by itself. The store indexes the flagged keys, and each owner reports a count for each route. The config holds nothing.

The flag forbids nothing. A read of a flagged file asks the members once, and clears the flag if the bytes are back. It does so before it sends a byte, which matters for a large file:
the first reader of one whose third blob is lost has already had its 200, and can only be cut off. Later readers get the error.

## How an audit finds the files

| Option | Verdict |
|---|---|
| Walk the pieces, as the sweep does | A lost blob has no piece to start from. |
| Each server walks its own records | The cheapest, but one owner's store is not the truth. It may lack a write, or be a borrower's, and each case needs an argument of its own for why no file is missed. |
| **A listing, limited to some routes, that keeps the blobs** | Chosen. It already gives every file exactly once through handovers, splits and a dead owner. |

So a page needs no state: any server can check any page, and another takes over when one dies. The command only hands out cursors, one page at a time to each server, and hears of the files that are not sound.
A page of large files can take minutes, so the server works on it in the background and the command asks again every second.

A holder that loses its last copy of a piece knows only the blob's id, and cannot tell a lost file from a write that a power loss tore. It asks the controller, which runs the same audit.
`status` says so meanwhile, and `wait --until complete` waits. The request is kept in memory: it outlasts the controller, but not a restart of every holder that made it. A read or the next audit then finds the file.

An audit's repair fetches by id. Waking the comparisons would do nothing: their cursors have passed the blob, and `TestAnAuditRepairsWhatTheCursorsHavePassed` shows it still missing 5 s later.

## What it costs

Six servers with their data on tmpfs, on a 32-vCPU AMD EPYC VM that was shared with other work and badly overloaded (load average 130). One cluster, with no other requests:

    baton up --servers 6 --dir DIR
    baton bench --buckets 6 --keys 10000 --size 20KB --tail 0 --keep --duration 1s --workers 32 --puts 0 --deletes 0
    time baton audit

| 60,000 files | Seconds | CPU seconds of all servers | CPU seconds of the command |
|---|---|---|---|
| `audit`, twice | 8.0, 7.1 | 8.4, 8.8 | under 0.1 in user mode |
| `audit --read` | 12.8 | 20.7 | the same |

The idle servers used 0.4 CPU seconds each second, so a file costs about 0.1 ms. By that figure 2 billion files cost each of 60 servers about one core-hour, or 7 hours at this run's pace.
That is an extrapolation. We have not measured indexes that exceed memory, where each of a file's three look-ups may be a disk read.

## Garbage, and deleted files

`locate` said "0 copies" of a deleted file, because a tombstone names no blobs. The owners' notes do, until the blobs are dropped, so it now asks for those.
Notes can be lost, and a dropped piece is not yet erased. So when it finds nothing it says that this proves nothing, and its JSON has no `copies`.

The same notes give the garbage in `status`. Three owners note a blob and three holders store it, so their plain sum is what the disks hold: exactly so in `TestStatusAndLocateShowTheBytesOfADeletedFile`.
It is low while an owner is down, and high for the 3 s in which the other owners keep a note that one has seen through.

## What is left

- A file of up to 16 KiB has no blob. If all three copies of its record's body are damaged, it gets no verdict, and a read still fails after 20 s with 503.
- An audit that is interrupted starts again from the beginning. The files that it has marked stay marked.
