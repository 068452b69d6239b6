# M holders were away, and one bit had flipped (K1)

**Found by** a tester (a model). The M holders were given up, returned, and dropped their good shards. The file was lost at 3+3, 5+4 and 6+3.

**Cause.** That of [K32](the-last-good-copy-was-dropped.md). Also, the controller gave up unasked on as many slots as the code can lose, which leaves nothing for rot.

**Fix.** The shards are handed back. Several members are given up unasked only while that leaves a spare shard. The simulator and the controller's tests check that by their own count of slots.

**Cost.** With M holders dead, their shards are still rebuilt elsewhere, but the group completes only once one is back, or after a `salvage`.

**Test.** `TestGivenUpMembersHandBackTheShardsThatAStripeNeeds`, `TestTheLastSpareShardIsNotGivenUpUnasked`.
