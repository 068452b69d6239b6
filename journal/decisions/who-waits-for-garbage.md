# Who waits for garbage on full disks

## The problem

Deleted bytes stay for 2 s, so that a download can hold them. A write that finds no room waits up to 8 s while there is any such garbage.
With a trickle of deletes there always is some. So once a write had waited in vain, the server's next writes waited only 1 s. That was a guess, and it gave wrong answers: a user deleted a file, wrote one of its size, and got 507 a second before there was room.

## The options

Six servers on disks of 160 MiB were filled. Writers then went on for 25 s with new files, while one file was deleted each second. Three such clusters shared four cores of a busy AMD EPYC machine, and each ran once, so the figures are only indicative.
Each cell has the refusals that took over 2 s, of all refusals. Every run stored 20 to 26 files.

| | 8 writers of 300 KB | The same, coded | 48 writers of 4 MB, coded |
|---|---|---|---|
| The guess | 15 of 61 | 14 of 50 | 147 of 191 |
| Each server takes shares of the garbage that the controller calls spare (`4685180e`) | 16 of 16 | 15 of 17 | 126 of 126 |
| The controller deals the garbage in order, and names a time from which none is left | 9 of 104 | 13 of 55 | 125 of 175 |
| **It names the blobs that get some** | 8 of 93 | 15 of 26 | 125 of 298 |

Shares probably failed for two reasons. All three owners count the same garbage, and every server takes the same spare bytes before it hears of the others.
A single time lets one small blob at the end of the queue give hope to all before it.

Now servers report the size of their garbage, and when and by how much each blob fell short. The controller deals the garbage to the oldest first. A blob that has been left out for 600 ms is tried once more and refused.
A server that has over 64 notes, or runs 0.4.0, reports no size, and then everybody waits. It is only advice, and a holder takes whatever fits.

## What it gains and costs

The wrong 507 is gone, and a large write beside small deletes is refused within 2 s from the first. It deletes the guess's 10 lines and adds about 130.

**Slow refusals are about as many as before.** We had expected them to vanish. Our best explanation is that freed room goes to whoever asks first, so the oldest blob can be passed for all of its 8 s. Ending that needs holders to keep room for a named blob, which we did not build.

Overwriters that together want more than all the garbage and room are now refused, where some used to get through slowly.

A report that half of all PUTs get 503 while files are coded early did not show with 8 or 48 writers. With 600, about 85% got `SlowDown`, before and after this change, and whether or not coding was still under way. Under 1% got another 503.

## Keeping to the order

The explanation above was right. `TestRefusalsArePromptBesideATrickleOfDeletes` repeats the run in the simulator: eight writers, and a delete each second for 30 s. The controller named the oldest blobs, but every blob asked for the freed room.

**The rule: a blob leaves room on a holder for the blobs that are before it in the queue.** The writer keeps it, by asking whether the holder has room for those and for itself. Holders need no reservations, and so no timers to end them.
What a blob leaves is at most 1 MiB. The queue is the whole cluster's, so without that bound it would keep writers from holders that have plenty.

The deal also counted the same room many times. Each blob reported what it lacked, so beside a remnant of nine tenths of a file, one deleted file gave hope to ten blobs. A blob now reports its size and its holders' room, and takes its whole size from the garbage.

| Refusals that took over 2 s, and the longest | 3 servers | 6 | 12 |
|---|---|---|---|
| Before | 21 of 50, 8.1 s | 20 of 67, 8.1 s | 22 of 55, 8.1 s |
| After | 0 of 285, 1.5 s | 1 of 214, 2.001 s | 0 of 211, 1.8 s |

Each run stored 30 to 32 files. The test keeps only the first column, since the others cost 14 s of CPU. We did not find the cause of the one slow refusal. Probably a blob is named for a moment while one owner has freed some garbage and the other two still count it.
The change adds about 30 lines, and deletes none.

## The order is needed even when there is enough for all

`TestOverwritesNeverFailForRoom` passed on its own seed, and failed on 7 of 60 others, before the rule above and on 8 after it. The controller gave the order only when garbage was short. With plenty, the writers that woke first used up each release, and one write starved for 8 s and got a wrong 507.

The controller now always gives the order. That left 14 of 150 seeds failing with the controller down. There a blob's age stands in for its place: a new blob leaves 1 MiB, and one that has waited 4 s leaves nothing. Both cases then passed on all 150 seeds. The price is that, with no controller, a write into a holder's last MiB waits up to 4 s.

One wrong step: with the order always kept, the last room could stay unused, since the blob at the head was refused before it heard of its place. So once no garbage is left, a last try leaves nothing.

On 150 seeds of the trickle, three had one refusal of about 280 that took 2.0 to 2.3 s.
