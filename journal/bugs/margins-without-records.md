# K4: margins left out the records

**Found by** a tester (a model).

**How it showed.** With everything coded at 3+3, `locate`, `status`, the console and the manual said that three servers could be lost. Destroying a route's three owners lost every file.

**Cause.** Each margin was that of the blobs alone. Records and small files have three copies under any code.

**Fix.** Every margin is the lesser of the blobs' and the records'. The blobs' own is in `storage.blobs` and `bytes_spare`. The sizing's chances count the records too, at the blobs' assumed time to rebuild: no run has measured that at full size.

**Test.** `TestEveryMarginCountsTheRecords`.
