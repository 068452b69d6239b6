# A TLS goodbye made an abandoned write prompt

**Found by** a tester (a model), with the script `leads/01`.

**How it showed.** A write lay in a paused server's socket for 4 s. Its client sent TLS's goodbye, or another request, and saved again elsewhere. The old write undid that save, 12 times of 12.

**Cause.** A call's age was that of its socket's last byte, whoever's that was.

**Fix.** A request's date is fixed as its bytes are read. Several segments that came while nobody was reading date from the start of that span: the process's stall, or the last read or answer. A goodbye that has been read counts as a close.

**Not used.** Looking for unread bytes after the request: `net/http` and TLS hide their buffers. Stamps on received packets: TCP merges packets that wait.

**Cost.** One more system call for each request. A write of several segments that reaches a paused server is refused if its key has changed since the pause began, even before the write was sent.

**Left.** A write that is pipelined behind a slow request, and followed by a third, can take the third's date if that is read first. [Two fixes of that](a-pipelined-write.md) were undone.

**Test.** `TestNoLaterByteMakesARequestYoung`, `TestBytesThatFollowAHeldUpWriteDoNotMakeItPrompt`.
