# B70: a lost zone held up pulls from live sources

**Found by** a run of 1,020 servers, and traced in small by a tester (a model).

**How it showed.** Beside two starved hosts, the loss of a zone failed 5% of calls for as long as it was watched. In small, a page from a live source waited behind twenty pulls that could only time out.

**Cause.** Pulls took turns in order of arrival, and those from dead sources were sent again for ever. That this caused the large run's failures is not proven, and that run was not repeated.

**Fix.** A pull from a source that left its last question unanswered goes behind the other pulls.

**Rejected.** Giving such a pull no turn at all: on a fleet that is short of CPU every source times out, and the turns would then bound nothing.

**Cost.** A source that has missed one answer waits until the others' pulls have had their turns.

**Test.** `TestALostZoneHoldsUpNoPullOfAStarvedServer`, which was expected to fail.
