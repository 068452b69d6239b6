# A review of outcomes by rows, and of turns at a boundary

Two late changes turn a 500 into a definite answer, where a mistake would lose a write or double a version. A model that wrote neither read both, and scripted its suspicions in the simulator.

## Rule V15

[A versioned write learns its outcome from the rows](a-longer-lineage-for-versions.md) (`8b80821`).

| Suspicion | Scripts | Result |
|---|---|---|
| The search misses a version at the end of the lineage or of a page | 96: a save in doubt that won, lost or was removed, passed by 15 to 18 or 255 to 258 saves. A third had a split, and a third read head and rows from different pairs of owners | No version was lost or doubled, and no outcome stayed in doubt |
| One attempt says that none takes effect, and another then does | 10 | Both attempts always agreed |
| A Complete in doubt makes its file twice, or loses its parts | 6 | It made one readable version, or was refused and made none |
| A second attempt names the wrong version while versioning is suspended | 3 | **It does**, once a later save has replaced that version |

24 of the 96 and five of the ten were meant to leave a losing record on one owner. It won each time, so they only repeat the case of a winner, and that state was not tried.

Reading ruled out three more. The search asks for the carry, so it gets no abridged head. Every versioned head has a lineage. And one key's refusal never marks a whole DeleteObjects as final.

### The wrong version id

`adoptOrigin` asks the present head whether the write's version is null, and a head names only the present null version. The path by the lineage does so too, so this is older than V15. The id names nothing, and the stored versions are right.

The mode of the ballot's window would tell, but that window may have left the config. The present mode could call a real version `null`, and a client that removed that would destroy another's save. A mark in the ballot would always be right, but changes the protocol.
The mark was built: it is one bit of the ballot's attempt, and costs no byte or message. Ballots of unversioned windows are as before, and an origin from before versioning is null by its window.
Each new head asserts that the mark agrees with its mode, so every versioned seed checks it. The script now passes, and catches the mutant `v8-mark-unread`. No script covers the origin from before versioning.

## A new turn in a later window

This change (`keptIn`) was read, and not scripted. Safety needs only that an owner remembers a proposal until a record or a floor stands for it. Both of the changed conditions drop fewer proposals than before, and a proposal that is announced again keeps its ballot. So a mistake there can cost a wait or a 500, but no wrong answer.

## ceph/s3-tests

At `4c954cc`, with encryption on, **395 of 886 pass**, 95 skip themselves and 396 fail. All the 288 that [passed before](versions.md) still do. Of the failures, 267 have ACLs, object lock, logging, policies or encryption in their names. They were not read one by one.

These are `test_s3.py` and `test_headers.py` at `5b39871`, set up [as before](ignoring-what-s3-ignores.md#results), against `baton up --servers 3 --set lifecycle-day=10s`. They ran 16 at a time on four cores, in 187 s. `list_buckets_paginated` ran first and alone, since it counts all buckets.
