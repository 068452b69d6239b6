# A rewind takes an older version for one that has gone

**Found by** a tester (a model). This bug is open.

**How it showed.** With versioning suspended, saves replaced the null version and the null marker that had been current at `--to`. The rewind put back a stale file and a deleted one, and exited 0.

**Cause.** It takes the newest listed version that is no later than that time, and a history does not show its holes.

**Turned down,** from reading. Refusing a key whose head has a cut after that time would refuse every key of which a rule has since expired an old version. Refusing a key with a later null version would refuse a bucket that was suspended and then overwritten, though the right version is there.

**What would fix it.** Each version would have to store the date of the one that it replaced. That changes the format of records.

**Test.** `TestARewindTakesNoOlderVersionForOneThatHasGone`, which is expected to fail.
