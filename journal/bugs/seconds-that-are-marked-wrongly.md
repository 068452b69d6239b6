# A file's second is marked wrongly (partly open)

**Found by** a tester (a model), in [the fix for two saves in one second](two-saves-in-one-second.md).

**How it showed.** Beside 400 parts a second to other keys, half of the files that were saved once got 412 for their own date, for good. That is new since 0.3.0. And a file got a false 304 after its bucket had been deleted and made again within the second.

**Cause.** The proposals that do not fit an owner's list stand for every key of the route, and count as a rival. A new bucket has none of the old one's records.

**Fix.** Proposals of parts, which stay after their commit, no longer count. They also leave the list before any file's: a second tester (a model) found that they pushed out a file's own reservation, which then counted as its rival.
A file from its bucket's first second is marked if the config shows that a bucket of that name was deleted in that second.

**Still open.** Proposals of files that do not fit the list still count, so a file can be marked if over 128 later writes are under way on its route. That refuses, and serves nothing wrong.

**Cost.** None.

**Test.** `TestPartsOfOtherKeysShareNoFilesSecond`, `TestPartsThatOverflowAreNoRivalsOfAFile`, `TestPartsOfOtherKeysShareNoReservedFilesSecond`, `TestAFileInABucketThatWasMadeAgainSaysWhetherItsSecondIsShared`. `TestWritesOfOtherKeysShareNoFilesSecond` is expected to fail.
