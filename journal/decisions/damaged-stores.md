# What counts as damage, and when a damaged store may go

**Problem.** Four faults were reported: `truncate -s -1` on an index table made every start exit 1; without its manifest marker
Pebble deleted the tables; a failed compaction was retried for ever; and a damaged store on a disk over half full never recovered.
The old test of the index only flipped bytes, which is the one kind of damage that Pebble reliably labels as corruption.

`go test ./internal/store/records -run EveryFile` now does eleven kinds of harm to each file of a used store. Of its 162 cases, 35 failed at
first. Two kinds had not been reported: a missing format marker made every start exit too, and one flipped byte in the manifest
cost the newest table, since Pebble takes a bad last record for a torn write. Many of the 35 were only an old manifest deleted.

## Telling damage from the machine's troubles

- *List Pebble's errors that mean damage.* That is what we had. The size mismatch and a bad options file are plain errors, which only
  their text tells apart.
- *Treat every failed open as damage.* A wrong owner on the directory would then empty a server, and a bad rollout all of them.
- **Chosen: go by who raised the error.** With no errno in its chain it is about what the files hold. With one, it is damage only
  if a file is gone or a read gives `EIO`. An unknown format version has no errno either, so `pebble.Peek` looks for that first.

The rule depends on Pebble keeping the errno in the chain. `TestTheMachinesTroublesAreNeverDamage` fails each call of an open in turn
with six errnos to hold it to that.

## Keeping Pebble from deleting evidence

- *Open it read-only first.* That sees a missing marker, but not a manifest that has lost its end: the index is then sound and
  merely old, and only the replay finds that a segment is gone.
- *Hard-link the index before opening it.* Needs a second directory and its own cleaning after a crash.
- **Chosen: put off the deletion of tables and manifests until the first flush,** which the store makes only after a good replay.

## Failed compactions

Pebble reports a failed flush or compaction to one callback and starts it again at once. A shortage now costs a pause of 50 ms, and
anything else ends the process. The pause holds Pebble's lock and so delays writes. We accept that, because lack of descriptors or of
space waits in the file system wrappers and seldom gets there.

The store's own compactor had the same fault in a quieter form. It chose the segment on which it had failed again every 2 s, so that
with a fifth of the files left, 117,829 of 126,060 bytes were still on disk. It now passes over such a segment for ten minutes.

## Deleting a damaged store

The docs said to delete `store.damaged` once every route is complete. A route completes once this server has all its bytes, and those
do not fit beside the old ones.

- *Delete it at once.* If the same fault has struck a second owner, it may be the last copy.
- *Rebuild the index from the segments.* Keeps the bytes and needs no room, but the segments do not record dropped blobs, and a store
  that mends itself would need a trust that rule 8 does not give it.
- *Delete it whenever others hold everything.* Simple, but it throws away the evidence of every failure within seconds.
- **Chosen: delete it when the disk is full and two other servers each hold everything.** They are asked the question that a redeploy
  asks, for a settled window fixed after the loss.

As first planned, that proof was wrong. After a salvage the other owners do hold everything that the route still has, while the
damaged store may hold the writes that were given up. The write-off leaves the config when the route completes, so a server that
polls can miss it. The config now marks a server that was ever written off, and such a server deletes nothing by itself.

## Details that the manual leaves out

These hold at format 7, and go with [operate/disks.md](../../docs/operate/disks.md).

A damaged record store may hold a last copy, so it is moved to `DIR/store.damaged`. You can delete it once `baton wait --until complete` has returned. The server does so when the disk fills or half of `erase-within` has passed, if two other servers hold all of it.

A damaged index of pieces is rebuilt at the next start, which reads the whole disk.
