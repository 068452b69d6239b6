# A control member gave an outdated reason

**Found by** CI: `TestALeaderWhoseDiskHangsGivesWay` failed once.

**How it showed.** A member whose disk hung told `baton status` that "the other members have no leader".

**Cause.** A founder can bring a member into an epoch while that member's own attempt is under way. The attempt then failed, and its reason was kept for the whole session. Any kept reason also went ahead of a hung disk.

**Fix.** A reason is kept only while the member is in no session, and a hung disk goes ahead of every reason but a write in doubt.

**Cost.** None.

**Test.** `TestAMemberGivesNoOutdatedReasonForARefusal`. Each half failed without its fix.
