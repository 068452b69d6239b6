# The sweep took the first blobs of an upload under way (K84)

**Found by** a tester (a model). Its server was paused for 10 s, and the upload failed at its end.

**Cause.** The controller closed eras with no regard to a server that was not up at that instant.

**Fix.** A server that is down, or has yet to report, keeps its eras open for ten minutes, or a quarter of `erase-within` if that is less.

**Cost.** The sweep of failed writes can begin that much later. A longer pause still fails the upload, cleanly.

**Why some pause must.** Nobody can tell a paused server from a dead one, whose blobs must be swept in the end, and the client's bytes cannot be read twice. So every limit has a pause that outlasts it. A longer limit would hold up the sweep for that long whenever any server dies. `TestAnUploadOutlastsALongPauseOfItsServer` is expected to fail.

**Test.** `TestTheSweepTakesNoBlobOfAnUploadWhoseServerPauses`.
