# A torn append cost a control member its whole archive

**Found by** a tester (a model), with a file system that tears unsynced bytes: `torn/01` and `02`.

**How it showed.** The power failed while the members synced an order. All three discarded their archives, and a revocation that had been acknowledged just before was undone. With one server dead as well, no bucket served.

**Cause.** A bad record counted as a torn end only if no byte followed it. Zeros read as an empty record with more behind it. Members append at the same moment, so one cut struck them all.

**Fix.** Each append is now one record. A bad record is damage only if a whole one lies somewhere after it, which proves that it was synced. That also catches a damaged length, which used to cut the archive short in silence.

**A slip.** Opening an archive wrote it afresh, which now changed its bytes, also in another cluster's directory. `TestAnotherClustersDisksAreRefused` caught that. A sound, current file is now left as it is.

**Cost.** One new kind of record. Damage to an archive's last records reads as a disk that went back, as a truncation always has.

**Test.** `TestATornAppendCostsNothingThatWasSynced`.
