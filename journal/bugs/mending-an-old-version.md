# Mending an old version

**Found by** a tester, which is a model. To mend one lost version, a standby removed the 600 sound ones above it. The primary was lost just then, and they were gone from both sites.

**Cause.** Only a head makes a row, so a version could be added only on top.

**Fix.** From format 6 on, `MendRow` gives the row new bytes in place, as a Lost mark is set.

**Turned down.** Building the new history on top before the old one goes: each old version would be current in turn, and a promotion would keep that.

**Left.** A missing row, or a lost file of parts, still has the newer versions cleared. The partition's resolved time is withdrawn first.

**Cost.** One more kind of write to a row.

**Test.** `TestALostVersionIsMendedBeneathTheNewerOnes`, with the mutant `s7-clear-to-mend`.
