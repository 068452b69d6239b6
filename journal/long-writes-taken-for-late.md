# Long writes are taken for late ones (partly open)

**Found by** two testers (models), with no fault. [The fix for writes that were held up](a-write-that-was-held-up.md) brought it in.

**How it showed.** A copy got 503 at every try on a key that was saved in parts or with a condition. So did a Complete, or a large PUT onto slow disks, on a key that was saved often.
A copy or such a PUT to a new key got 503 if it outlasted `grace` and a handover. A body that the Go client cannot resend failed if a conditional write landed meanwhile.

**Cause.** A copy's own work counts as being held up, and so does all of a body that the server reads slowly. Such a write, or one that is sent only once, yields to whatever came since. Only [a plain rival](a-copy-onto-a-busy-key.md) lets it succeed as replaced.

**Fix.** A body counts as held up only for its last 128 MiB, which is more than the sockets on its way hold. A PUT of over 8 MiB notes the key's state as it begins, as a copy does, at the cost of one read. The rest is open.

**Test.** `TestABodyThatTheServerHasHeldUpDatesFromThen` shows the bound. `TestALongCopyOutlastsAConditionalWriteAndAHandover`, `TestACompleteSucceedsOnAKeyThatIsSavedWithoutPause` and `TestAStreamedUploadOutlastsAConditionalWrite` are expected to fail.
