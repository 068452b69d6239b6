# Racing overwrites pass a quota (open)

**Found by** a tester (a model).

**How it showed.** Sixteen clients overwrote six keys with files of 1 or 900,000 bytes. A quota of 2,000,000 bytes then held 2,700,003.

**Cause.** A replacement that is no larger claims no room. A smaller overwrite lands first, another key takes the room that it frees, and the replacement grows the file again.

**Fix.** None yet. A claim for the whole size would let steady overwrites starve new files that fit. A conditional commit would give plain overwrites in a full bucket the failures of conditional ones.

**Cost.** None.

**Test.** `TestRacingOverwritesKeepToTheQuota` is expected to fail.
