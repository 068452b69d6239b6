# A second fault left no group for new files

**Found by** a tester (a model).

**How it showed.** With no route exposed, a second server died, and every large PUT was refused until one returned. The first fault was a zone beside another zone's only server, or one of four servers just before.

**Cause.** Stand-ins cover only records. In an outage, groups with two live holders were enough, even if one server was in all of them. Otherwise groups opened a little after the stand-ins. The second fault froze the config, and the status looked at no group.

**Fix.** One test asks whether some open group would keep two holders after any further fault. If none would, the controller opens groups without the absent servers, and the status counts every route as exposed until then. A server that its peers do not reach is absent too.

**Cost.** In such an outage new files get their three copies in two zones, which a later rebalance may have to mend. Other outages open no groups, as before: with two copies now, a file gets its third in the right zone.

**Tests.** `TestALostZoneLeavesAGroupWithoutAnotherZonesOnlyServer`, `TestNoRouteIsExposedOnlyOnceAGroupOutlastsTheNextFault`, `TestAGroupOpensBesideAServerThatItsPeersDoNotReach`.
