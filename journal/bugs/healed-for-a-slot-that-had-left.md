# A holder was healed for a slot that had left it (K2)

**Found by** a tester (a model). A holder's slot for copies moved away. It lost its disk, finished an epoch for its slot of shards, and stopped counting as a fault. Another holder was then given up, and the last copy dropped.

**Cause.** Finishing an epoch refills only the present slots.

**Fix.** A holder with a past slot counts as a fault until the epoch completes.

**Test.** `TestAHolderIsNotHealedForASlotThatHasLeftIt`.
