# The first start after 0.4.0 took a cut for a torn write

**Found by** a developer (a model), as the price of [the rule of lengths](../decisions/cuts-that-a-start-overlooked.md).

**How it showed.** A data file of 0.4.0 loses its last frame's pieces. The first start of a later program keeps the disk's history, so its groups count no fault.

**Cause.** In format 4 a power loss could leave just such a file, so the start excused it, even on a machine that had kept running.

**Fix.** 0.4.0 set the machine's tip after each sync. If the tip names the last frame, that frame was synced, and its pieces are not excused.

**Tests.** `TestACutOfTheLastPieceOfFormat4IsNoticed` now gives its machine a tip, as real ones have, and has a mutant. `TestAFrameOfFormat4ThatTheTipLacksMayBeTorn` holds the other side.

**Cost.** None.

**Left open.** A reboot clears the tip. The disk then has the same bytes as after a torn write, and to count those as faults would lose a site that had a power cut before its upgrade. `TestACutOfTheLastPieceOfFormat4IsNoticedAfterAReboot` is expected to fail.
