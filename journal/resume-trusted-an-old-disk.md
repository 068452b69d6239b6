# `resume` trusted a disk that was a minute old

**Found by** a tester (a model).

**How it showed.** The control members were down for a minute of writes. After a power cut one owner stayed dead, another started from a snapshot, and `resume` served old files.

**Cause.** Only the config kept a log's position across a power cut, and the config had stood still.

**Fix.** A server whose changes have been missing from the config for 6 s has up to eight others save its position, every 2 s. They answer a disk check from that, also before they have booted. The members need most servers to start, so some keeper is nearly always there. Saving every peer's position all the time was turned down, since each save moves the saver's own log.

**Cost.** Format 6. While the config lags, each server that takes writes causes four small writes a second. A disk still passes if none of its keepers answers at its boot.

**Test.** `TestADiskFromAMinuteWithNoControlPlaneIsFoundOutAfterAPowerCut`, and the mutant `no-saved-witness`.
