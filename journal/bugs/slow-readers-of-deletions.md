# Slow readers of DeleteObjects stopped uploads (K119)

**Found by** a tester (a model). 80 slow readers of one team held the whole budget for uploads.

**Cause.** The operation kept its body's share while it waited for the client to read.

**Fix.** What a socket does not take of a large document at once goes to the spool, and is sent after the operation has ended. With no room in the spool it waits in memory, and is broken off after a second if an upload needs that memory.

**Test.** `TestAnOperationEndsBeforeASlowClientHasReadItsAnswer`, `TestSlowReadersOfAnswersStopNoUploadWithNoRoomInTheSpool`.
