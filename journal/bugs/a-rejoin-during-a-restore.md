# A rejoin during a restore kept files for good

**Found by** a tester (a model).

**How it showed.** A standby was promoted during a restore, and the old site rejoined. The files that only the old site had restored were `kept`, the standby had no lag figure, and `accept` changed nothing.

**Cause.** The source called every absence in a bucket that is being restored a break, and no release overrides that.

**Fix.** That exception is gone. Such a bucket refuses deletes, so its standby can have more only after a rejoin or a break, and rule S4 covers both.

**Cost.** None.

**Test.** `TestARejoinedSiteLetsGoOfFilesThatARestoreHasYetToBring`.
