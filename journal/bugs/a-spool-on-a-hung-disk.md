# K87: a hung first disk stopped slow transfers

**Found by** a tester (a model).

**How it showed.** Slow uploads and downloads that a server only passed on stopped with no error for as long as its first disk hung.

**Cause.** The spool called the disk in the request's own goroutine. Only those who came 100 ms after the first were spared.

**Fix.** Every call to the disk runs in a goroutine that the request leaves after 1 s, and then it keeps its bytes in memory. A read that takes over 20 s fails the request.

**Cost.** One more copy of the bytes of slow clients.

**Test.** `TestTheFirstCallsToMeetAHungDiskReturn`.
