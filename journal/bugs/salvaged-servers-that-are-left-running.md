# Salvaged servers that are left running serve old data (open)

**Found by** a developer (a model), who admitted it in the manual.

**How it shows.** Two owners of a route are cut off together, and an operator gives them up without switching them off. A client that reaches them reads a file that the rest of the cluster has since deleted.

**Cause.** They have a quorum of their route, and nothing tells them of the salvage.

**Fix.** None. The two see the same if the control plane and all other servers have died. Their route then has one faulty owner, and the guarantees say that it is served.
Only a lease would stop them, and reads and writes would then end some time after the control plane and most servers had.
The teams' keys have such a lease, of 20 s, for the sake of revocations. The root's key has none. A salvage does not wait for the lease to end, which would close only that part of the gap.

**Test.** `TestSalvagedServersThatAreLeftRunningServeNoDeletedFile` is expected to fail.
