# Racing overwrites passed a quota

**Found by** a tester (a model).

**How it showed.** Sixteen clients overwrote six keys with files of 1 or 900,000 bytes. A quota of 2,000,000 bytes then held 2,700,003.

**Cause.** A replacement that was no larger claimed no room. A smaller overwrite landed first, another key took the room that it freed, and the replacement grew the file again.

**Fix.** Every write that the allowance does not cover claims its whole size, and says how much of that it expects to free. A write that adds something must fit beside the whole of the others' claims. A replacement needs no count unless it hears of a write that adds something, and then checks for both. So a new file waits only for the replacements that came before it, and cannot be starved.

**Cost.** In a full bucket a replacement takes two more round trips, for its claim and a second read. It can wait for a write that adds something, and is refused as late if that takes over 100 ms and its key is saved meanwhile.

**Test.** `TestRacingOverwritesKeepToTheQuota` and `TestSteadyReplacementsKeepOutNoFileThatFits`.
