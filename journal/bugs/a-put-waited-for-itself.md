# A large PUT waited for its own turn

**Found by** the simulator, in `TestVersions`. No release had the bug.

**How it showed.** A key's writes all waited for 10 s, with one server down.

**Cause.** A long call's Pulse holds the key's turn (rule L5), and the write takes that ballot over as it begins. Here the write had begun first. Its next bid had a higher ballot, and waited behind the Pulse, which waited for the write.

**Fix.** A Pulse holds no turn once its write has begun a round.

**Cost.** Such a write has only its own place in line.

**Test.** `TestALongPutWaitsForNoTurnOfItsOwn`, and the mutant `l5-wait-for-own-turn`.
