# A further disk panicked its server

A tester, a model, let a second disk's syncs fail just as its index changed manifests (`stress/03`). The whole server panicked.

**Cause.** Pebble reports most fatal errors through its logger, where the piece store takes the disk out of use. After a failed sync of the directory it panics by itself.

**Fix.** The index's file system reports that failure before Pebble sees it. It costs nothing.

**Test.** `TestAFailedSyncAfterANewManifestIsReportedBeforeAnyPanic`, which panicked without the fix.

The known issues went on to say that an I/O error in the manifest of the records' index panics its server. It does not: `TestNoErrorOfTheManifestPanicsBeforeItIsReported` fails each step of opening and purging an index in turn, and each failure is returned or reported. The records' store then logs the cause and exits, as for any failed write.
