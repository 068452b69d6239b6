# After a salvage, a backup replaced a file that had been busy

**Found by** a tester (a model). A file was saved every 2 s while the backup copied it. After a salvage from older disks, the next backup put the old version over the only copy of the new one.

**Cause.** The mirror forgot the whole look of a file that was too new to be trusted, and with it the date that shows an older version.

**Fix.** It keeps the look, and marks it as unripe. Other bytes under the same second count as older too.

**Cost.** None.

**Test.** `TestABackupKeepsAVersionThatWasNewWhenItWasCopied`.
