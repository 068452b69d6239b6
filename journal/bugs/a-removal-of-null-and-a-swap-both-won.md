# A removal of null and a conditional save both win

**Found by** the last check's record (a model). 0.5.0 has it too.

**How it showed.** With versioning suspended, a `DELETE ?versionId=null` through a gateway overlapped a PUT with `If-Match`. In 740 of 1,304 tries both succeeded, and the PUT's file stayed. No order of the two explains that.

**Cause.** A reserved removal that finds a later null version counts as having come just before that save. That holds for a plain save, and not for one whose condition saw the file.

**A fix that was undone** (44788f74). If the current null version came from a conditional save, and its lineage showed that no attempt at the removal had won, the reservation expired, and the gateway started again. The script then had no wrong answer in 1,905 tries.

A tester (a model) found that it lost saves. One attempt at a DeleteObjects was delayed by up to 0.6 s. Its hedge found no null version, and answered. The client then saved with `If-None-Match`, and the delayed attempt removed that save, 6 times of 6. A DeleteObjects starts again on the server, under its date, and a removal that finds nothing leaves no trace in the lineage. Beside paused servers, 7 of 2,807 single removals failed too, against none before.

**The fix** lets only the client start again. [One place for each write](../decisions/one-place-for-each-write.md) has it.

**Test.** `TestAReservedRemovalOfNullComesBeforeNoSaveThatSawIt`.
