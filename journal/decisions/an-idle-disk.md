# Noticing that an idle disk has lost its pieces

0.2.0 reported "0 groups short" for a server whose `data-0` had been cut short, running or stopped. The index still listed every piece, a read beyond the end of a
file gave zeros, and only a reader or the scrubber would find each piece, one at a time.

## While the server runs

| Option | Why not, or why |
|---|---|
| Read a random piece every second | It finds a cut of a tenth only after ten tries on average, and a removed file never: the open descriptor still reads. |
| Commit an empty frame | It tests the device, but gives an idle index something to flush for ever. |
| **Compare the file's name and size, read its label, and sync that page if nothing else was synced** | A few system calls and one page every 2 s. It finds removal, replacement, an unmount, a cut, zeroing and a failing device. |

A write at the end of a cut file makes it long again, with a hole where the pieces were. So a write that reaches the end looks at the size first.
A cut between that look and the write is still missed, and is left to readers and the scrubber. So is an old copy of the same size that is written over the file in place.

One bad page must not fail a disk. The probe fails it only if the label and the last frame are both unreadable.

A disk that fails is out of use until the next start, as before. If it is the server's only one, the server exits, and its next start does what follows.
Reopening the disk in the running process would be gentler, and was not built.

## At a start

The free extents give the last page in use, so a start compares that with the file's size and reads no row unless they differ.
Pieces of the last frame may lie beyond the end after an ordinary power cut, and do not count. At first I excused only those that failed their checksums.
The crash test for moves then showed, in one seed of 120, an ordinary power cut taken for a cut file. A piece that has lost only zeros off its end still reads well. All that lie beyond the end are now excused, and discarded.

Listing each piece as lost would go through the log, about 90 to a sync, and repair would fetch them one by one. A rebuild would read the whole disk.
Instead the rows are deleted straight from the index, and the disk's history ends in the first such transaction. That voids its positions and values, which is how the holder
learns of a loss. No file grows until the index is flushed, so a crash only repeats the work. `TestAStartFindsADataFileThatWasCutShort` cuts the power at each sync of that start.
