# Long writes were taken for late ones

**Found by** two testers (models), with no fault. [The fix for writes that were held up](a-write-that-was-held-up.md) brought it in.

**How it showed.** A copy got 503 at every try on a key that was saved in parts or with a condition. So did a Complete, or a large PUT onto slow disks, on a key that was saved often.
A copy or such a PUT to a new key got 503 if it outlasted `grace` and a handover. A body that the Go client cannot resend failed if a conditional write landed meanwhile.

**Cause.** A copy's own work counts as being held up, and so does all of a body that the server reads slowly. Such a write, or one that is sent only once, yields to whatever came since. Only [a plain rival](a-copy-onto-a-busy-key.md) lets it succeed as replaced.

**Fix.** A body counts as held up only for its last 128 MiB, which is more than the sockets on its way hold. The rest is in `coord/late.go`:

- A late write's value says when its call began, and whether its client gave a condition. A late write goes on top of a call that began before it, and succeeds unseen just before a later one with no condition.
- A copy, a large PUT and a Complete watch their key from the start. So they know which writes are concurrent, and remember a delete that the owners forget.
- A stream of the Go client [shows at its end](late-calls-of-the-go-client.md) that its client is still there.

**What is left.** A conditional write that began later and succeeded has seen the key without the long write, so that cannot go before it. A hidden close may mean that the long write's client has gone, so it must not go after it either. It is refused, and the guarantees say so.

**Cost.** One query at the start of each such call, and four reads in each `grace` while it is late. Two more fields in a record.

**Test.** `TestABodyThatTheServerHasHeldUpDatesFromThen`, `TestALongCopySucceedsAndUndoesNothingThatCameMeanwhile`, `TestALongCopyHidesBeneathNoWriteThatWasHeldUpSinceBeforeIt`, `TestACompleteSucceedsOnAKeyThatIsSavedWithoutPause`, `TestAStreamedUploadOutlastsAConditionalWriteIfItsClientDoes`.
