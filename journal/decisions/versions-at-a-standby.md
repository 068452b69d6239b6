# Versions at a standby, and two sites in the simulator

Applications store version ids, so a promoted standby must answer to its source's. But an id is a ballot, which begins with a window, and each site numbers its own windows.

## Ids

| Option | Outcome |
|---|---|
| Store the source's id as the version's own | Not built. A write after a promotion can have a lower window than the versions under it. Rules V9, V14 and V15 all compare ids with local ballots. |
| A second record for each copy, named by the source's id | Not built. It doubles the rows, and has to be carried and buried with each. |
| Keep local ids, and show the source's | Chosen. No rule of versions changes. |

Versions are appended oldest first, so their sources' dates rise with the local ids, and the rows are their own index. A read by id lists up to 512 rows, and then bisects in about 70 more listings of one row. A key that was never copied does neither.
The price: ids from before and after a promotion do not sort as text, and `baton audit` names a lost copy by its local id, which reads accept too.

## Several writes on one reservation

Rule S2 reserves, reads the source, and writes once. A history takes many writes. Planning again for each would be quadratic, and on a busy key would never get past the appends to the removals.
So each further reservation must show the head that the worker's last write made. The final write notes the source's head (`CopyOf`), even if no version differs. Without that write a paused worker brings back a version that came and went (mutant `s7-no-write-if-equal`).

`CopyOf` also lets a resync compare whole histories by their heads. With the source's `Edited`, it lets a hint read only the new versions. `Cut` could not serve for that, since a change of an old version's tags leaves it alone.

## What the first design got wrong

None of these was found by a seed. The first three came from review, and the last from a salvage on real processes.

- **It read one version after another.** With 80 ms added to each read, 500 versions of 100 bytes took 43.6 s of simulated time: 11 a second. Batches of 64 take 3.1 s, or 160 a second, and the standby's own rounds are then the limit. Syncs took up to 1 ms. This was not measured on real machines.
- **It trusted an equal head after a break**, though rows may have gone under it. A head now notes the last break that its worker knew of.
- **It did not mend a lost current version**, since equal heads ended the copy before the plan was made.
- **It did not mend a lost older version**, and the lag did not say so.

A key takes versions only on top. So filling a hole means removing the newer copies, and copying them again. Their bytes are first read at the source, where they may be lost with no mark. If the source dies in between, the standby lacks those versions.
Writing a row in place would close that gap, but breaks rule V5, by which only a head makes a row.

## Limits

- A change of a noncurrent version's tags that ends in doubt can reach the row and not the head. The standby gets it only with that key's next removal, or change of an old version's tags.
- Either of those costs a listing of all the key's versions at both sites. A key with over 2,097,152 versions stays owed.

## The simulator

`TestStandby` runs two whole clusters in one world. The copy of a key is the product's (`standby.Attempt`). The loop around it is the simulator's, so leases, checkpoints, teams and files of parts are tested only on processes.
Workers pause before any call, and many wake only once the standby has caught up, when no hint is left to mend what they break. Seeds lose no disk, so scripts check rule S4: with an empty third cluster as the source, and with an old primary.

    go test ./internal/check/sim -run 'TestStandby$' -seeds 1000    # about 40 s on 32 cores

The seeds found no fault in the product. Every mutant is caught by a script, so that a reshuffle of the seeds cannot let one through.
One mutant survived at first: it put an old version on top, and the comparison listed in pages of three, whose marker passed over the misplaced version. The comparison now also lists in one page.

## Details that the manual leaves out

These hold at format 7, and go with [internals/standby.md](../../docs/internals/standby.md).

Rule S7 mends a history in these ways:

  - A row with lost bytes gets new ones in place, under the window of a reservation. A lost multipart file is removed, which leaves a hole.
  - To fill a hole beneath newer versions, one head **awaits** an id between its neighbours', and the next head carries the copy as that row. Any other next head removes the id, so the row of a fill that lost is never shown.
  - If no id is free, the worker reads the newer versions at the source, removes them, and copies them again. It withdraws the partition's resolved time before any such removal.
