# An old program that could drop a record's fields (K40)

**Found by** a reading of the code. A drained server that is paused while the format rises keeps its old program, and can still coordinate.

**Cause.** An owner refused it by the format in its own saved config. A record of the new format could reach that owner before the config did. The old server could then read it, and write it back without its new fields.

**Fix.** Every message carries the newest format that its sender knows of, and a server goes by the highest that it has heard. It checks again once an answer is ready.

**Test.** `TestAnOlderServerIsShownNoRecordThatCameBeforeItsFormat`.
