# K131: a redeploy left out drained servers that run

**Found by** a tester (a model).

**How it showed.** The format never rose while a drained server ran the old release, and `redeploy` exited 0. A rotation of the secret never ended for the same reason (K14).

**Cause.** A drained server's turn was skipped, although the format and the rotation wait for every process that runs.

**Fix.** Only a server that is down is skipped.

**Test.** `TestARedeployRestartsADrainedServerThatRuns`.
