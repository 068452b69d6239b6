# Telling a torn tail from rot

**Problem.** After a power loss the last group of a log may be on disk in any part, and must be cut. A bad frame that had
been synced must never be cut, since it was acknowledged. Both look like a bad checksum.

Options, reasoned about and then held by tests:

- *Stop at the first bad frame.* Loses everything after a flipped bit.
- *Call it corruption if any good frame follows.* A group's sectors can reach the disk out of order, so an ordinary
  power loss would condemn the disk.
- *Sync a separate "synced up to" pointer.* Exact, but two syncs a group, which is the cost measured in
  [one-write-ahead-log.md](one-write-ahead-log.md).
- **Chosen: each frame names the start of its group.** A group is written only after the one before has been synced, so a good
  header of a later group proves that the bad bytes were synced. An idle lane writes an empty frame after 200 ms, which proves
  the last group too. Header checks cover a salt and the offset, so a user who uploads a copy of a segment cannot forge
  that proof. An end frame, written once the next segment's name is durable, makes a missing last segment visible.

What remains is damage to a group with no sound header after it: rot within about 200 ms of a crash, or the loss of
a log's whole tail before a checkpoint. It looks like a disk that was rolled back a little, which rule 8 handles.

Recovery writes the last group again before it syncs it. After a failed `fsync`, Linux keeps the pages readable but
clean, so the next run would read them, sync nothing, and show state that is not on the disk.

## Can the tests fail?
The crash test passed at its first run, which proves little, so 14 rules were broken one at a time (`go test -overlay`):

| broken | caught by |
|---|---|
| no sync of a group, of the directory, of an end frame, or at recovery; no rewrite at recovery | `TestCrashAtEverySync` |
| unlinking before the flush; unlinking the open segment | the same |
| a move revives a dropped chunk; a move ignores the version; building on a voided row; an unlogged Forget | the same |
| rot taken for a torn tail; no empty frame when idle | `TestRotInTheLogIsNeverATornTail` |
| the tail is not erased | nothing at first |

The last needs a new frame to end exactly where a stale one begins, which random sizes did not produce.
`TestTheRestOfATornGroupNeverComesBack` now scripts it.
