# A replaced server counted among "most servers" again

**Found by** a tester (a model), in two ways. With four servers of which one had been replaced, one more dead machine froze the config, and every team's key got 503. With two replaced, nothing started after a reboot.

**Cause.** When fewer than three servers were left that were neither dead nor full, new groups were opened on any server, the replaced one too, and its slots made it count.
And [a replaced server](a-replaced-server-that-still-counted.md) was known only by a trace in its former groups, which format 3 does not keep.

**Fix.** New groups prefer a dead server that is still a member to one that has been replaced. Once a cluster has had a bucket, only servers that hold a slot count, which needs no trace.

**Cost.** A new server counts only once it has a slot.

**Test.** `TestAReplacedServerGetsNoNewGroupWhenAnotherDies`, `TestAReplacedServerIsNoVoterThoughNoGroupRemembersIt`
