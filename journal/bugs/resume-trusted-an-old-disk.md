# `resume` trusted a disk that was a minute old

**Found by** a tester (a model).

**How it showed.** The control members were down for a minute of writes. After a power cut one owner stayed dead, another started from a snapshot, and `resume` served old files.

**Cause.** Only the config kept a log's position across a power cut, and the config had stood still.

**Fix.** A server whose changes have been missing from the config for 6 s has up to eight others save its position, every 2 s. They answer a disk check from that, also before they have booted. The members need most servers to start, so some keeper is nearly always there. Saving every peer's position all the time was turned down, since each save moves the saver's own log.

**Cost.** Format 6. While the config lags, each server that takes writes causes four small writes a second.

**A second fix.** A disk still passed if none of its keepers answered at its boot, as when it started before them. Each keeper now compares what it has saved with the position at which a doubted boot began, and reports a shortfall.
The config keeps that verdict. `resume` waits for the word of every server that is up, and refuses such a disk, which counts as lost from its next boot unless its routes have completed by then.
Having the boot wait for its keepers was turned down: a rebooted server would not start beside dead ones.

A keeper that waited for its own boot could have its proof overwritten by the old disk's next position, as a tester found. It now holds one position for each of eight boots (`TestAKeeperHoldsItsProofBesideTheNextBootsPosition`).

**What is left.** Nothing can tell while every server that saved the position is down: that is the assumption which `resume` names. The config keeps a server's last eight doubted boots. The first version kept none, and missed a log that had grown past the saved position before a second boot.

**Tests.** `TestADiskFromAMinuteWithNoControlPlaneIsFoundOutAfterAPowerCut`, `TestResumeHeedsAKeeperThatHasMissedTheDiskCheck`, and the mutants `no-saved-witness` and `no-late-witness`.
