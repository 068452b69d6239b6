# Restored copies of 0.1.0 were called lost (K70)

**Found by** a tester (a model). The servers had their old bytes again, after the migration had ended.

**Cause.** The config had let them go as old holders, so nobody asked them.

**Fix.** A read and a census that find nothing go on to ask the holders that were let go.

**Test.** `TestServersThatAreRestoredFromOldCopiesServeTheirOldBytes`.
