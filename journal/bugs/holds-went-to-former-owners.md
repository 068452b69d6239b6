# A server with a hung disk sent its holds to former owners (K86)

**Found by** a tester (a model). A replaced file was freed under a moving download.

**Cause.** Holds went by the saved config, which stands still while the disk hangs.

**Fix.** They go by the newest, as the rest of a read does.

**Test.** `TestAServerWithAHungDiskTellsTheNewOwnersOfItsDownloads`.
