# A pipelined write takes a later request's date

This bug is open. Both fixes below (d57c1e6b and b9b2e245) were undone, with their tests.

**Found by** reading [an earlier fix](a-goodbye-made-a-write-young.md).

**How it showed.** A client sent a download and a PUT on one connection, and did not read the download. It saved the key again elsewhere, and sent a third request. The old PUT then undid that save.

**Cause.** Dates assumed that no request comes before the last answer. A write that waited in the socket dated from that answer. One that waited in the buffers of net/http or TLS dated from whatever was read ahead after it. Behind many quick requests it dated from its own reading.

**Fix.** An answer looks whether the socket has unread bytes, if it has not been seen empty for 50 ms. If so, they date from when it last was. And a request for which nothing has been read since the last answer takes the date of the request before it. `arrival.Track` learns from net/http where a request ends.

**Cost.** One `ppoll` in each 50 ms of a slow answer. A pipelined write can count as older than it is, and is then refused if its key was written in between. Clients that wait for each answer keep their dates.

**Tests.** `TestAWriteBetweenTwoPipelinedRequestsUndoesNoLaterOne` on processes, `TestAWriteBetweenTwoPipelinedRequestsKeepsItsDate`, `TestAWriteThatWasReadWithTheRequestBeforeItKeepsItsDate` and `TestAWriteBehindManyQuickRequestsKeepsItsDate`. All failed without the fix.

## Two faults of that fix

**Found by** a tester.

**A write still undid a later save** if the third request came during the last write of the answer, so that no write followed its reading. A quick client that has waited for its answer causes such a read too. Without TLS that read takes one byte, so its date is now always taken back. Under TLS it takes a whole record, and its date is taken back if the client had not acknowledged the whole answer.

**A steady pipeline grew late without bound**, since its socket was never empty: up to a third of prompt PUTs got 503. A look now notes how many bytes have come, and later bytes date from that look. A buffered request dates from the end of the request before it, and not from its header. Under TLS every record of a pipeline is read ahead, so a date that was taken back holds again once 4 KiB of requests, the size of net/http's buffer, have been served.

**Not chosen.** Closing a connection that pipelines needs the same knowledge of net/http's buffer.

**Cost.** Two `getsockopt` calls for each write while requests are waiting, and one for a read under TLS during an answer.

**Left.** Under TLS, a third request that follows a fully acknowledged answer before its handler has returned looks like an ordinary client's next request. Taking its date back would refuse ordinary writes. And a socket that is a quarter full gets no new date, since further bytes may have waited in the client's socket. Both are in the known issues.

**Tests.** `TestAWriteBehindAnAnswerThatIsNotReadKeepsItsDate`, `TestTheLastWriteInAFullBufferKeepsItsDate`, `TestAPlainWriteBehindAnAnswerThatHasArrivedKeepsItsDate` and `TestASteadyPipelineGrowsNoOlder` failed without the fix. `TestAWriteThatIsReadBeforeASlowRequestHasEndedIsYoung` guards ordinary clients.

## Why both were undone

A second tester (a model) found three faults of the second fix:

- At a gateway, an ordinary client's prompt PUT got 503 in 23 of 144 tries, if its last upload had been refused early. The gateway drains that body where the new code does not count it.
- 400 GETs and a PUT that were sent to a paused TLS server undid a later save, 40 times of 40. Marks were set while the TCP window was shut.
- A third request during a pause still undid a save in 6 of 160 tries.

Each fix guessed from outside at what net/http and TLS had buffered, and each wrong guess reached clients that never pipeline. The next thing to try is a server that parses its own requests, and so knows where each began.

`TestAWriteBetweenTwoPipelinedRequestsKeepsItsDate` is expected to fail.
