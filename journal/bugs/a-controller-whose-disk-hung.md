# A controller whose disk hung stopped the control plane

**Found by** a tester (a model). With its fsync held, it stayed the controller, wrote nothing, and was ready.

**Cause.** etcd does not sync, so it went on leading. Nothing watched the archive.

**Fix.** A member whose write has taken 5 s, and a second more for each MiB, counts as absent. It leaves the epoch if the others are a majority without it, and joins again when its disk returns.

**Test.** `TestALeaderWhoseDiskHangsGivesWay`.
