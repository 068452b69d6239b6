# What a close reading found after thousands of clean seeds

The simulator had passed 3,000 seeds and the real-process matrix was green when the protocol and the store were reviewed clause by
clause, by a model that had not written them. It reproduced six faults. Each now has a scripted test.

## A deleted file came back
`scans-and-cursors.md` argues that a planned owner is "as safe a source as any", because it drops its records at a floor rise. The argument
forgot *when*: it drops them once it has applied that config. A scan waited only for the config that fixed its window, and was refused only
if its floor was too *low*. So:

1. A planned owner pre-copies a file, and is paused.
2. The file is deleted. The window completes, the floor rises, and the owners sweep the tombstone.
3. The planned owner wakes, and answers an owner's scan before the new config reaches it. The owner merges the file.

With two planned owners, a few milliseconds of lag and no fault would do. The protocol's model cannot show this, since it never reads from
planned owners; this was the one place where the code went beyond it on an argument alone. The fix is one check: a source refuses a scan
whose floor is above its own. The random simulation had missed it because floors hardly rose while faults were active; with a profile
in which they do, it fails about one seed in 700. The simulator then found a second fault in the same departure from the model, which
`what-the-simulator-found.md` describes.

The lesson: every place where code departs from a checked model needs a fault aimed at it, not just seeds that pass through it.

## The others
| Fault | Cause | Fix |
|---|---|---|
| A full server that restarted never served again, even after every file was deleted | The failed merge also held the tombstones that would have made room, and it failed the page for all routes | Trouble is per route. A full server reads on past the gap for deletes, and keeps its real cursor behind it. |
| One rotten inline body with no other copy stopped every floor on its server | The same page-wide failure, and nothing to heal from | If no server has that version, it was never confirmed: a round commits the true winner above it. |
| An intact disk was declared lost after 64 failed starts | Each start used one of 64 remembered epochs | 65,536, and the port is opened before the store |
| A forked config was accepted if it came as a snapshot | Only deltas were checked against the history | The config carries its last 16,384 hashes |
| Repair waited behind a whole pre-copy | See `pacing-background-copies.md` | |

It also pointed out that a damaged store was deleted when space was short. One decoding bug could then have wiped all three copies by
itself. Nothing deletes a damaged store now.

For the full server, the alternative was to merge records without their bodies and fetch those later, as for blobs. It was rejected by
reasoning: such a server would acknowledge a lower write on the strength of a record whose only body is elsewhere.

## Found and left
- Reading a route whole starts again if it takes longer than the source keeps its change log (an hour).
- On a device with no space at all, SIGTERM could wait for ever on a queued write. `stopping.md` has the later fix.
