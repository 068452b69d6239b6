# Pages, passes and Completes had no bound

**Found by** a tester (a model), whose page of two entries took 5 s past a million delete markers, and 93 s with eight at once. The other two were found by reading.

**Cause.** A page was filled however many rounds that took. A pass of the change feed kept each record that it read, and a Complete kept its named and its stored parts, for the price of one seat.

**Fix.**
- A page of ListObjectsV2 ends after 128 rounds, with a token for where it stopped.
- A pass is charged as a listing is, for its checkpoint and for each record. If it gets no more memory it answers with what it has, and the other hints stay open.
- A Complete is charged for its named parts while its body still holds its share, and for the stored ones as they are listed. Both come before its claim, so a refusal leaves the upload as it was.

**Cost.** A client that ignores `IsTruncated` can take a folder with some 250,000 deleted files at its start for empty. S3 may answer so too.

**A regression.** At first every round counted. An owner that had missed deletes filled each answer with one of them, so a tester (a model) got empty pages after 1,000 deletes. Such a round counts no more (`TestAnOwnerThatHasMissedDeletesEndsNoPageEarly`, which failed before).

**Not done.** The first version of ListObjects still fills its page. Many of its clients go on from the last key, which an empty page lacks. Charging a Complete by its length before reading the body was turned down: a few slow clients would hold every place.

**Tests.** `TestAPageEndsAfterItsRounds`, `TestAPageThatEndsEarlyIsTruncated`, `TestPassesWaitForMemory`, `TestAPassThatHasNoMemoryLeavesItsOtherChangesToTheNext`, `TestLongListsOfPartsWaitForMemory`. `TestAPageOfTheFirstListObjectsEndsEarlyToo` is expected to fail.
