# Leaving format 1

Format 1 kept bytes on each route's owners, in blobs of up to 5 GiB with no era, no group and no checksum from end to end. They had to reach groups
with little spare disk and no pause. Until they could, all the machinery for moving and freeing them had to stay: tags, holds, staging on owners, and the fetching of blobs.

## Where the old bytes wait

These were reasoned about, and only the last was built.

| Option | Why not |
|---|---|
| Keep the old machinery until the migration ends | Every rule of the handover would keep its special case for bytes, for good, since some cluster may always be upgrading. |
| Make a group of each route's owners, and let repair finish the job | Groups would grow with the routes, every owner must give a blob the same group for ever, and the blobs would still be too large to code. |
| **Leave them where they are, and note the servers in the config** | Chosen. A handover then moves records only, from the first second. The price is that nothing repairs a file until it is migrated. |

## Who migrates

The first plan had an owner scan each route's records, and a floor declare the route done. But after a move the owners have no bytes, a loan has no floor,
and garbage that no record names needs a second mechanism. So the servers that have the chunks walk their own table of them. One loop then migrates, sweeps and
finds stuck files, it reads from its own disk, and its only state is the chunks that are left. "Done" is what the disk says.
What it cannot see is a file of which no server has any chunk.

## When a chunk is dead

The sweep's test (B5) would do, but it needs all three owners and a floor from after the upgrade. In a loan or with one server down, the migration would fill the disks
and free nothing. Instead the proof is a confirmed record without old blobs, whose version belongs to a window from after the upgrade.

The window matters. Two owners may agree on a small file while the third has a later write of format 1, whose chunks look like garbage on the first two.
Dropping them on the confirmed read alone loses that file when repair spreads its record: see the mutant `old-record-proves-chunks-dead`. A round puts the small file above it.

The new blobs go only with the origin that was copied. Matching on the old blob's id would have been wrong: a write that loses a round proposes the same blob again under a new origin,
and B4 would release the new blobs for the first origin while the second names them.

## Giving space back

Keys are migrated in order of name, and lie in the segments in order of time. `TestMigratingNeedsLittleSpareDisk` migrates 300 files of 100 KiB on three simulated servers:

| Dropping a chunk | Before | Peak | After |
|---|---|---|---|
| Leaves it to compaction (the mutant `chunks-wait-for-compaction`) | 92.8 MB | 160.0 MB | 95.9 MB |
| **Punches a hole** | 92.8 MB | 100.7 MB | 95.9 MB |

A hole must not be punched where a replay could read, or the store takes itself for damaged. Two more traps came from the eraser. It wrote zeros over a dead frame's meta and data in one piece,
which would have filled the hole again. And the old lane's last segment had no end frame, so the eraser took it for damaged and copied all of it.

## A file that fails its ETag

Migrating it anyway would give wrong bytes a good checksum, and drop the other copies. It stays as it is and holds up its servers' drains, with its name in `status`.
A rotten chunk keeps its row for the same reason: otherwise a file that had rotted everywhere would vanish from every server's walk.

## What the tests found

The random upgrades failed once in their first 600 seeds: a lone record came back after its key's tombstone was forgotten. The fault was in the test's disks, which had records and
no state for their route, so a floor that rose without that server did not drop them. Format 1 never wrote such a disk.

Two scripts passed against their mutants at first. A coordinator's commit to itself does not cross the network, so blocking commits still left a record that went on to win. And a migrator that
put its blobs on a client's small file was stopped by the store, which refuses a record with both a body and blobs.

700 seeds then passed. **One thing was [explained only later](a-crash-in-the-collector.md).** Five runs of 1,500 or 2,000 seeds, with Go 1.26.8 on a machine whose load average reached several hundred, died in the garbage collector
("found pointer to free object", or "found bad pointer in Go heap"). One of them had `GOEXPERIMENT=nogreenteagc`, so the new collector, which was the first guess, is not the cause.
The race detector (12 seeds) and `checkptr` (60) found nothing. The tests then stopped using `rand.ChaCha8` for their files' bytes, and two runs went without a crash until they were cut off
after 170 and 150 s. That is too little to blame it: an earlier run with it had lasted 300 s.

## What the release got wrong

- **A full cluster freed nothing for three hours.** Any error ended a route's pass, so that one dead route would hold up no other. A file that found no room did too, and the deleted files behind it waited for the next sweep.
  Such a pass now goes on, and only frees. The first test of this passed on the old code: with 8 workers and few live files, a server reached the deleted ones before its first failure.
- **A kill made dropped chunks look corrupt.** The hole was punched at once, and the row's deletion was not logged, so the row came back and pointed at zeros. Holes now wait for a flush of the index, which a segment's worth brings on.
  Their space counts as free from the drop. Without that, compaction moved live chunks to recover it. Taking zeros for "dropped" would have been less code, and would have hidden real damage.
- **A mutant that drops chunks after a failed commit had survived.** The tests renewed every 3 s, so a rising floor ended each round before its commit could time out.
  `TestAMigrationWhoseCommitTimesOutDropsNothing` renews once an hour, and lets only one server copy the file.

The coordinator no longer knows of format 1: it commits a value again, and package `format1` says with which blobs. The chunks' rows stay in the record store, since they point into its segments, which its compactor, scrubber and eraser work on.
Moving them out would mean opening those to another package. A GET keeps one branch, because files are served before they are migrated.
