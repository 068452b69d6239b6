# Servers restored from backups

Restore every server from a backup, leave the control members alone, and run `salvage` as the alert says. On `2b4720e` the first GET then got 404, though the disks had held every file
(`TestSalvageUsesServersThatWereAllRestoredFromBackups`).

The salvage was not what lost them. At its boot each server saw that its routes' floors had passed its records, and dropped those by rule 7. That rule trusts the config that other servers hold everything.
The first server to be restored finds nothing wrong in the config, since the others have not booted yet. Pieces of groups that had moved went the same way.

## Options

Neither of the first two was built.

| Option | Why not, or why |
|---|---|
| Move the whole store aside, as a damaged one is | It needs room for two stores, and a way to merge one into the other. |
| Keep the records and serve them | They may hold files whose tombstones have been forgotten, so one old disk would bring deleted files back. |
| **Leave the records in place, and take no part in their route** | It costs no space and no stored state: "the floor was fixed before my disk was lost" is in the config. |

The wait must be short in the common case, one old disk among good ones. So the evidence is cheap: any message from the settled window's owners under their present boots. The config then says what became of their disks.
Waiting for the next window to settle would need no messages, but the route would depend on both other owners for longer. `TestRecordsAreNotLeftAsideOnceOthersHaveShownUp` holds that case.

## The salvage

- Backups are taken up only where the last window that all owners pulled has no survivor. A survivor has every deletion from before then, and a backup could only undo some.
- The route may have moved since the backups. So servers report what they have, and the salvage gives the route to the three with the newest.
  My first version did not wait for those reports. A salvage just after the boots then chose empty owners, and the backups were dropped when that window completed. I found that by rereading, and `TestSalvageWaitsForTheRestoredServersReports` confirms it.
- Backups of different ages disagree about deletions. Their tombstones are older than the floor, so they would be forgotten and never merged, and the owners would finish with different records.
  They are now kept and merged until the salvaged window completes. The test caught the mutant that leaves them unmerged only once it had a server with no backup, and a file with no blob. Presumably releasing the blob read the key, which spreads the tombstone anyway.

Pieces needed less. A server keeps a group that has left it until the members have shown up with one fault at most. If the group is salvaged, the rule for any returning disk offers its pieces to the holders.

A backup that boots only after a salvage has completed is dropped, like any old disk. Using it would undo deletions at a time that nobody chose.
