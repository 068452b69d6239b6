# A read that runs a round posts an event, and needs room

**Found by** a tester (a model), on real servers. Both bugs came with [the fix for a save in doubt from before versioning](a-save-in-doubt-from-before-versioning.md), and both are open.

**How it showed.** An owner died, and versioning was enabled.
- One listing made `baton events` post `ObjectCreated:Put` for each of 200 files from before its start.
- On three servers, with a second disk filled by another program, a GET got 503 after 20 s. With both live disks full it got 507. On four servers a stand-in took the round.
- A first page of 1,000 files took 11 s with syncs of 100 ms, where it had taken 0.5 s. With 400 ms it took 51 s.

**Cause.** Such a read commits the file again under a new ballot (rule V2). That takes two owners that can write, and each logs a hint (rule F1). The follower drops the repeat only if it has posted that sequencer in the last two to four hours.

**Not fixed.** None of these was built:
- An owner could log no hint if it had the same value already. But it cannot tell a confirmed value from one that it had alone. A follower that began at the logs' heads after that lone write has no hint of it. If a round then makes it durable, only one log would show it, and a pass may resolve without that log. It would then miss a write that was read. And a stand-in, which may lack the record, would still log a hint.
- The round could say that it found its value confirmed. That needs a new field in the commit, and in the scan that brings the record to the third owner. It is the likeliest fix.
- A read whose round fails could show the file anyway. The save in doubt could then replace a file that was seen, and keep nothing of it.

**Tests.** `TestAReadOfAFileFromBeforeVersioningIsNoChange` and `TestFullDisksServeAFileFromBeforeVersioningBesideADeadOwner` are expected to fail.
