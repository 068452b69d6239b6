# A crash loop made a server throw away its sound disks

**Found by** a tester (a model), twice. At its 16,385th start a server set its records aside as damaged, which takes five hours of failed starts under systemd. After 1,024 starts that did not reach a boot, it counted its disks of pieces as lost.

**Cause.** A store remembers each start. The record store kept more of them than it could decode. The piece store kept 1,024, so failed starts pushed out the one that the inventory named.

**Fix.** Both keep 16,384, which is what they decode. Once the newer half have changed no record or piece, one from the middle of those makes room, and not the oldest. The record store also reads the one run too many that format 3 left.

A disk can still be counted as a fault after two loops of over 4,096 starts each, with a boot between them and no write to that disk. A history cannot tell which of its idle runs reached a boot. Marking those would change the format, and was not tried. No other choice of the run that goes can do: each forgets some idle run, and that may be the boot's.

**Test.** `TestAPositionOutlastsAnyNumberOfFailedStarts`, `TestAStoreOpensAfterAnyNumberOfStarts`. `TestAPositionFromBetweenTwoCrashLoopsIsKept` is expected to fail.
