# One failed read erased a sound piece (K66)

**Found by** a tester (a model). Reads failed with EIO for a second, and one GET erased all three copies of a file.

**Cause.** EIO was taken for damage, and damage frees a piece at once.

**Fix.** Such a piece stays, and counts as missing. Its holder reads it again, and replaces it only once the other members have supplied the same bytes. A start made the same mistake with the last frame's pieces, the end of the log, and a rebuild of the index. The last two now leave the disk out of use.

**Cost.** A last copy on a bad sector holds up its group's epoch until the file is deleted or its server salvaged. Reads of it get 503.

**Test.** `TestAPieceThatTheDeviceFailsToReadIsKept`, `TestAStartThatCannotReadWhatItNeedsErasesNothing`, `TestCopiesThatNoHolderCanReadForAWhileAreKept`, `TestAPieceOnABadSectorIsReplaced`.
