# A file's second is marked wrongly (partly open)

**Found by** a tester (a model), in [the fix for two saves in one second](two-saves-in-one-second.md).

**How it showed.** Beside 400 parts a second to other keys, half of the files that were saved once got 412 for their own date, for good. That is new since 0.3.0. And a file got a false 304 after its bucket had been deleted and made again within the second.

**Cause.** The proposals that do not fit an owner's list stand for every key of the route, and count as a rival. A new bucket has none of the old one's records.

**Fix.** Proposals of parts, which stay after their commit, no longer count. Those of files still do, and the new bucket is not mended. A second tester (a model) found that parts can also push a file's own reservation out of the list, which then counts as its rival. That is open too.

**Test.** `TestPartsOfOtherKeysShareNoFilesSecond`, `TestPartsThatOverflowAreNoRivalsOfAFile`. `TestAFileInABucketThatWasMadeAgainSaysThatItsSecondIsShared` and `TestPartsOfOtherKeysShareNoReservedFilesSecond` are expected to fail.
