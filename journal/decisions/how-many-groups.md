# Bounding the number of groups, and deleting them

**Problem.** Under steady overwriting at 70% live data, groups grew from 236 to 726 in ten minutes, and none was ever deleted. Every server holds all of them in its config, and the controller walks them twice a second.

## Why they grew

**The first guess was a small part of it.** A closed group opened again only at half its limit, and deletes thin all groups out alike, so most stayed between half and full.
A model of overwriting on the real controller (now `TestOverwritingAddsNoGroupsOnceTheDisksHaveFilled`) showed that: twelve servers went from 243 groups to 473, and to 383 with reopening at seven eighths.
The count levelled off, so we took the matter for settled.

Real processes said otherwise. Twelve servers had a 160 MiB tmpfs each, and eight writers overwrote 300 KB files that took 70% of the room.
This is `TestOverwritesOnCrowdedDisksAreNeverRefused` with twelve servers and a longer run, on a 32-vCPU AMD EPYC VM shared with other work, one run each:

| Groups after | 30 s | 60 s | 90 s | 120 s | PUTs a second of one writer |
|---|---|---|---|---|---|
| 2b4720e | 848 | 1,135 | 1,328 | 1,436 | about 25 |
| Reopening at seven eighths, and deleting | 586 | 907 | 1,083 | 1,241 | about 19 |
| And the two rules below | 203 | 232 | 243 | 252 | about 18 |

In the model all disks filled together. Real ones fill and empty by turns, as garbage comes and goes. Each set of servers that had room was given its 30 open groups a server, often in two zones.
Those were closed when the third zone came back, and moved to other triples, so the next such set found none to reuse. `TestServersThatAreFullByTurnsAddNoGroups` models this, and made 798 groups on nine servers in 40 turns.

- **A server counts as full only after 4 s.** Garbage goes sooner.
- **No group is made for a server whose groups could hold 1.5 times its space.** A delay alone would only move the trouble to longer turns. It may still join a group that another server needs, or a new server could get none.

The model now ends with 310 groups for turns of 1 s. With turns of 8 s it reaches 449 in the eleventh turn, and stays there.
The price: once all servers are at that bound, no groups are made to get round a zone that is down or full. New blobs then have two copies until it is back or its slots move.

## Deleting

Empty reports prove nothing, since a writer with an old config may be storing a blob. So a closed group is first sealed, which begins an epoch whose holders refuse copies. The existing rules then do the work:
a blob that was acknowledged earlier is on every holder once that epoch is complete.

- A report counts only if it says that its holder has finished that epoch. A new controller can be handed an older one, which shows no piece.
- Sealing waits for `grace`, since an empty group can be moved for nothing and is often wanted again.
- A deletion takes the group out of the kept plans. The other way was a check for nil in each of the five places that read them.
- A salvaged group is never deleted, since a disk that comes back may have its only pieces.

Most of the simulator's seeds have no `grace`, and 325 of 400 deleted a group. The four mutants of this rule are caught by scripts.
