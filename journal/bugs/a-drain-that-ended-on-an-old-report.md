# A drain could end on a report from before its last move

**Found by** the simulator, when a change to the reports shifted its schedule.

**Cause.** `drain` waits for a server to drop the pieces that it keeps outside its groups. It had the roll called only at its start, so the server's last report could be from when it was still a member.

**Fix.** Once all else is over, the command has the roll called again.

**Cost.** A drain returns about half a second later, and always waits for those pieces.

**Test.** `TestADrainDoesNotEndOnAReportFromBeforeItsLastMove`.
