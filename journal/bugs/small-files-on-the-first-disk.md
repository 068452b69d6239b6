# K89: small files filled the first disks

**Found by** a tester (a model).

**How it showed.** Every PUT got 507 while the other disks were empty.

**Cause.** Bodies of up to 16 KiB are kept in their records, which have only the first disk.

**Fix.** Once a server's records take more of that disk than is left, and its other disks have more room, new files of its routes become blobs from 513 bytes on.

**Cost.** Such a file takes a page of 4 KiB, and one more round trip. Bodies that are already in records stay there, so a first disk that an older release has filled needs deletes or more servers.

**Test.** `TestSmallFilesGoToTheOtherDisksBeforeTheyFillTheFirst`.
