# A whole disk counted as lost, after a boot that nobody heard of

**Found** by seed 375 of `TestCoding` at 7644943e. The code is as old as a6fdd5b9, and other changes had only given the seed a new schedule.

A process asked to be registered, and was killed. Its successor began to answer as an interim owner, under the boot before. The registration then went through.
While the successor asked its witnesses, a route completed elsewhere and the interim owner dropped it. The disk check compared the disk with a config from before that, and found a floor forgotten.

Nothing is lost by that: the server copies its records again. But it is a needless fault of each of its routes.

**The fix.** The check already left out that comparison for an interim owner, but only under the boot that the config names. It now goes by the proof that lets an interim owner answer: the machine knows all that the boot has shown, and the disk has it.
`TestADiskIsWholeAfterItsInterimOwnerHasDroppedARoute` has the case, and fails without the fix.
