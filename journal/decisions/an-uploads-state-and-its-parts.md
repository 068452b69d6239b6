# An upload's state has a type, and Complete takes the sending that it names

## The state

**Problem.** An upload was claimed if its record's ETag was not empty, fenced if the ETag began with 0xFF, and spent if a tombstone had one. A claim's first ballot was a false header.
Three packages knew these disguises. One parser took every internal name for an upload's, also a bucket's verdict.

**Options.** A type over the old encoding alone would have needed no new format, but every later feature that reads ETags or headers would still meet the disguises.
So a record has a `Claim` from format 5, at one byte for each record. `UploadStateOf` reads both encodings, and `UploadState.Record` writes the one that the cluster's format allows.

**A trap.** A verdict's name hashed as its digits, by an accident of that parser. Stored verdicts and older servers depend on it, so the new parser keeps that hash, and a test holds it.
The verdict itself is still an ETag, which only `coord/verdict.go` reads.

**Cost.** 177 lines deleted and 285 added, of which about 60 only moved. The old encoding's writer can go with format 4.

## A part that lands late

**Problem.** Each sending of a part has a key of its own, and the highest ballot counted. A held-up sending checks for later ones, but cannot see one that is just committing. It then won, and Complete got `InvalidPart`.

**Fix.** Every sending is kept until the upload ends, so Complete takes the one whose ETag it names. S3 refuses the ETag of an earlier sending. Here the client gets the bytes that it asked for.

**A wrong guess.** That seemed to make all ordering of sendings needless: the count of rule L6, the search for a twin, and the shared proposals, with one listing for each part.
But some clients resume an upload by giving Complete whatever ListParts shows. With no order, they would assemble abandoned bytes in silence. So nothing was deleted, and 19 lines were added.

**The rule that ended the race.** ListParts still showed the late sending, and any check at the commit could only narrow that. The mistake was to choose the order at the end, when the client may have gone.
Now a sending announces a ballot before it reads its body, and its origin is the last ballot that it announced in time. That is rule L2 for parts. It replaces a listing before each part, the count at its commit, and the special case for a part that outlasts its window.

| Option | Verdict |
|---|---|
| Commit under the early ballot | The floor may pass it during a long upload |
| A new field for the rank | It needs format 5, and 0.4.0 would order by something else |
| The rank as the record's origin (chosen) | An origin may already be below its ballot, and every release orders sendings by it |
| Give a late sending the lowest rank | If the late one is the retry, the abandoned one wins |

A sending that is late from its start has no such ballot. To refuse it at once would refuse every large part that has queued for a second, so it tries again after its body: a client that was still sending was still there.
It also passes if the owners have heard of no other sending. Their memory of that overflows after 256 parts in a window, so on a busy route a small part that is over 1 s late now gets 503, where it used to pass.

**Test.** `TestALatePartUndoesNoneThatIsCommitting` with three mutants, `TestAnUploadsStateSurvivesEitherFormat`, `TestAVerdictIsNoUploadAndKeepsItsRoute`, `TestCompleteTakesTheSendingWhoseETagItNames` and its mutant.
