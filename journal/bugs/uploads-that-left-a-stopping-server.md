# K80: a redeploy failed uploads of the Go client

**Found by** a tester (a model).

**How it showed.** Nearly all uploads whose bodies seek and have no `ReadAt` failed during a redeploy.

**Cause.** The client took a server that was stopping for a dead one, and left it, though it would have finished the upload.

**Fix.** An upload stays with a server that is stopping.

**Test.** `TestAnUploadStaysWithAServerThatIsStopping`.
