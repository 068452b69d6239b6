# K67: a drain let go of the only copies

**Found by** a tester (a model).

**How it showed.** Salvaged servers turned up again. `drain` said at once that they might be destroyed, while they were still handing over the only copies of files.

**Cause.** A drain counted only the groups of which the server is a member, and a salvaged server is a member of none.

**Fix.** A server reports whether it has pieces outside its groups, or records that are set aside. A drain waits for those, and for the server's answer to a [roll call](a-wait-believed-a-dead-process.md). It refuses a salvaged server that has not started again.

**Test.** `TestADrainWaitsForWhatASalvagedServerHasBroughtBack`.
