# K77: a disk was emptied after its drain had been undone

**Found by** a tester (a model).

**How it showed.** `drain --dir --undo` exited 0, and the first command, which was still waiting, emptied the disk all the same.

**Cause.** That command repeated its order at every poll, and the undo left no trace.

**Fix.** The [plan](an-interrupted-disk-drain.md) gives the order. `--undo` cancels it, as `cancel` now can, and both then have the server confirm that the disk is in use. The waiting command fails. In format 3 it gives its order once.

**Test.** `TestTheDrainOfADiskCanBeCalledOffWhileItsCommandWaits`.
