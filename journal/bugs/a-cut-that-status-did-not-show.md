# A cut that the status did not show

**Found by** a tester (a model).

**How it showed.** With two zones cut apart, `status` showed no route as exposed. Stopping a server of the third zone then failed calls.

**Cause.** The status went by the servers that are found unreached. Neither side of such a cut is, [on purpose](stand-ins-that-could-not-cover.md).

**Fix.** The status has a list of its own: the servers that some owner of a route misses. No route can count on one of those to bear a fault. The word of a server that is itself unreached does not count, so the line still goes once that one has stand-ins. Nothing else reads the list, and the same servers stand in as before.

**Cost.** One bad link shows every route of both its ends as exposed, since any server may coordinate any call. A cut between servers that all run 0.5.0 still does not show, since they do not report it.

**Tests.** `TestACutBetweenTwoZonesShowsRoutesAsExposed`, `TestNoRouteIsExposedOnceACutOffServerHasStandIns`, and on processes `TestRoutesAreExposedWhileTwoOfTheirOwnersAreCutApart`.
