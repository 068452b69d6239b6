# A further disk panicked its server

A tester, a model, let a second disk's syncs fail just as its index changed manifests (`stress/03`). The whole server panicked.

**Cause.** Pebble reports most fatal errors through its logger, where the piece store takes the disk out of use. After a failed sync of the directory it panics by itself.

**Fix.** The index's file system reports that failure before Pebble sees it. It costs nothing.

**Test.** `TestAFailedSyncAfterANewManifestIsReportedBeforeAnyPanic`, which panicked without the fix.
