# Disks that turned up after a salvage in mid-upgrade were erased

**Found by** a tester (a model). Servers were salvaged while the upgrade from 0.2.0 was half done. Their disks turned up later, they dropped their groups, and the files stayed lost.

**Cause.** A former holder handed its pieces back only if the group was marked as salvaged, and the config of format 2 has no such mark.

**Fix.** That of [K32](the-last-good-copy-was-dropped.md), which asks for no mark.

**Test.** `TestAGivenUpMemberHandsBackTheLastCopy`, whose group has none.
