# K17 and K125: repair filled the disks in an outage

**Found by** a tester (a model).

**How it showed.** A zone of 19 servers in 60 went down, repair filled the other 41, and PUTs got 507. When a zone came back, its first server was given the share of all the others while they booted.

**Cause.** Only a third of all servers counted as an outage, and `replace-after` ran on during one.

**Fix.** Servers are also waited for if they are at least three, half of their zone or host, and a tenth of all. The wait of `replace-after` starts again when an outage ends.

**Cost.** A zone or large host that is gone for good must be drained by an operator. New files have two copies meanwhile, as in any mass outage.

**Test.** `TestASmallZoneIsWaitedForAndThenGetsTimeToBoot` and `TestAHostIsWaitedForWhileAnotherServerIsReplaced`. `TestNothingIsReplacedInAMassOutage` expected the replacement at the end of the outage, and now expects it one wait later.
