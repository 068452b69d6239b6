# A stray outlived its proof

**Found by** seed 1245 of `TestSeeds` at `f8b0b87f`.

**How it showed.** A server kept its copy of a dead blob for 90 s, until the seed ended. It had left that blob's group.

**Cause.** Its sweep proved the blob dead some sixty times, and told only the group's members. The copy waited for the holder's own test, which can be had for only a part of each floor's life, and missed that each time.

**Fix.** A server that releases a swept blob also drops its own copy, if it is no member. The proof is the same, rule B5.

**Left.** Shards still wait for the holder's test. `TestTheSweepGetsItsMarkBetweenWindowsThatCompleteLate` fails on 2 of 24 seeds, probably by the same lottery: with renewals every 400 ms, few tries meet that part.

**Cost.** One lookup for each swept blob of another group.

**Test.** `TestAServerDropsItsStrayCopyOfABlobThatItHasProvenDead`, and its mutant. It failed on each of eight seeds without the fix. Writing it showed that the fix does nothing for a server that is being drained, which hands its notes to others. That one still waits for its holder's test.
