# A removal of null and a conditional save both won

**Found by** the last check's record (a model). 0.5.0 has it too.

**How it showed.** With versioning suspended, a `DELETE ?versionId=null` through a gateway overlapped a PUT with `If-Match`. In 740 of 1,304 tries both succeeded, and the PUT's file stayed. No order of the two explains that.

**Cause.** A reserved removal that finds a later null version counts as having come just before that save. That holds for a plain save, and not for one whose condition saw the file.

**Fix.** If the current null version comes from a conditional save, and its lineage shows that no attempt at the removal has won, the reservation expires, and the gateway starts again. The tester's script now has no wrong answer in 1,905 tries.

**Cost.** Such a removal takes a second reservation, and can be refused beside a steady conditional autosave.

**Left.** The lineage shows 16 values. An attempt that more conditional saves than that have passed still counts as earlier, and so does one whose null version is no longer current.

**Test.** `TestAReservedRemovalOfNullComesBeforeNoSaveThatSawIt`, and the mutant `v6-pass-for-earlier-than-a-swap`.
