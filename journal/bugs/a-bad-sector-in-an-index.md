# A bad sector in an index needed an operator

**Found by** a developer (a model), as the cost of [another fix](a-failed-read-condemned-a-store.md). It was never released. The server exited, or left a disk of pieces out of use, at every start.

**Cause.** No failed read counted as damage, since a path that flaps fails reads too.

**Fix.** A read of an index that fails is tried ten times in nine seconds, while the device still reads an end of that file and another file, past the cache. If it never succeeds, the index is damaged. If those other reads fail, it is not, as before.

**What is left.** A file that cannot be read at either end, such as one of a single page, is not taken for damaged.

**Cost.** Such a read waits for nine seconds.

**Test.** `TestOnlyALastingBadSectorIsDamage`.
