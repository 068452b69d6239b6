# A heartbeat waited for the disk (K22)

**Found by** a tester (a model). A drain wrote to slow disks, and their servers were marked down again and again.

**Cause.** A report waits for a sync, so that what it says is on disk, and it was the only heartbeat.

**Fix.** While a report waits, the server repeats the last one, without its news. It stops once the records' disk has done nothing for 5 s, or the report has taken 30 s.

**Cost.** A server whose disk hangs is taken to be down after 6.5 s, not 1.5 s.

**Test.** `TestASlowDiskTakesNoServerDownAndAHungOneDoes`.
