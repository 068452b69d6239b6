# A drain took the cluster's domain with it

**Found by** a tester (a model). The one server that had `--domain` was drained, and every request through the balancer got 400.

**Cause.** A leaving server's domains did not count. That had ended only `BUCKET.DOMAIN`, until unknown hosts were refused.

**Fix.** They count for good.

**Test.** `TestADomainLastsWhileAServerBringsIt`.
