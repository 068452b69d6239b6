# Other keys' writes shared a file's second

**Problem.** HTTP dates have whole seconds, so a file is marked if another value of its key may share its second, and then fails `If-Unmodified-Since` with that date.
A write learns of rivals that are still under way from the owners' proposals. A route keeps 256 of those, and folded the rest into one highest date for all keys.
So 128 later writes of other keys marked a file that had been saved once, and it got a false 412.

| Option | Result |
|---|---|
| Keep more proposals | It moves the number. Abandoned ones stay until the floor rises. Not built. |
| Date the file in the next second when in doubt | A busy route's dates would run away. Not built. |
| Decide when the ballot is announced | It ends the case that was known. Earlier writes of other keys still mark the file, as with 300 uploads at once. |
| **That, and keep the keys that spilled in the latest second** | Chosen. |

A new ballot counts past everything that has spilled, so only the latest second can be shared. That set is exact up to 16,384 keys in one second on one route, and beyond that marks every file.
A reserved write commits later, so its token carries what its announcement found. Tokens have that byte from format 5. A query says whether its write has it, and older servers and tokens get the old, cautious answer.

**What is left.** An announcement can miss a rival that is choosing its second ballot at that instant. The commit's query hears that rival, unless it has spilled and the second has passed, all before the rival commits.

**Cost.** 140 lines added and 24 deleted. A plain write's token grows by 50 bytes.

**Test.** `TestWritesOfOtherKeysShareNoFilesSecond`, `TestASpilledRivalStillSharesAFilesSecond`, and four mutants.
