# Files stayed public after their policy's removal had returned

**Found by** a developer (a model), who admitted it in the manual.

**How it showed.** DeleteBucketPolicy succeeds. Servers that are cut off together serve the files to everybody for 20 s more. In the simulator, even a healthy server did so for a moment.

**Cause.** A server goes by its own config for 2 s after comparing it with another's, and for 20 s after hearing from the controller or most servers. The call waited for neither.

**Fix.** A call on a policy or a block pings every server until it shows the new config, or until its trust has run out. One server alone can compare only with those that have the change, so that takes 2 s. Several can vouch for each other, so it takes 20 s.
If most have not confirmed, they could go on for ever, and the call gets 500. A server that holds no slot, and that the controller has not heard for 20 s, need not answer. Its ping takes up to 1 s. Reads and writes are unchanged, and need no control plane.

**Tests.** `TestNoServerPublishesAFileOnceItsPolicyHasBeenRemoved`, with two mutants, `TestAPolicysRemovalFailsUnlessMostServersConfirmIt` and `TestAPolicysRemovalWaitsForNoServerThatHasBeenReplaced`.

**A regression.** A tester (a model) found that two drained servers made every such call take 20 s, for good. The first fix went by a list of the controller's that leaves drained servers out. `TestAPolicysRemovalWaitsForNoServerThatHasBeenDrainedAndStopped`

**Cost.** Each such call pings every server. On six servers on one machine it took 25 ms, 2.3 s with one paused, and 20.3 s with two, also through a gateway. A call that only publishes more waits too, since a repeat cannot tell what its first attempt has taken away.

**Limit.** An old process whose name has gone to another address is not pinged, as the guarantees say of revocations.
