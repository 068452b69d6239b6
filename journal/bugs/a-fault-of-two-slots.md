# K3: one fault beside a batch stopped coded files

**Found by** a tester (a model).

**How it showed.** 3+3 was drained to four servers. A redeploy stopped one, another paused, and coded files got 503.

**Cause.** `CanSpare` took a fault to cost one slot, and two of the servers had two.

**Fix.** The fault is that of the member with the most slots.

**Cost.** A cluster that has shrunk that far must get a server before it can be redeployed. No placement of six shards on four servers would do.

**Test.** `TestNoBatchStopsThatOneMoreFaultWouldLeaveShortOfShards`.
