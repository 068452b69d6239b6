# A pipelined write took a later request's date

**Found by** reading [an earlier fix](a-goodbye-made-a-write-young.md).

**How it showed.** A client sent a download and a PUT on one connection, and did not read the download. It saved the key again elsewhere, and sent a third request. The old PUT then undid that save.

**Cause.** Dates assumed that no request comes before the last answer. A write that waited in the socket dated from that answer. One that waited in the buffers of net/http or TLS dated from whatever was read ahead after it. Behind many quick requests it dated from its own reading.

**Fix.** An answer looks whether the socket has unread bytes, if it has not been seen empty for 50 ms. If so, they date from when it last was. And a request for which nothing has been read since the last answer takes the date of the request before it. `arrival.Track` learns from net/http where a request ends.

**Cost.** One `ppoll` in each 50 ms of a slow answer. A pipelined write can count as older than it is, and is then refused if its key was written in between. Clients that wait for each answer keep their dates.

**Tests.** `TestAWriteBetweenTwoPipelinedRequestsUndoesNoLaterOne` on processes, `TestAWriteBetweenTwoPipelinedRequestsKeepsItsDate`, `TestAWriteThatWasReadWithTheRequestBeforeItKeepsItsDate` and `TestAWriteBehindManyQuickRequestsKeepsItsDate`. All failed without the fix.
