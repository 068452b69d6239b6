# Lowering upload-expiry aborted busy uploads

**Found by** a tester (a model).

**How it showed.** An upload that was sending got 404 once the expiry was lowered.

**Cause.** Its record had been dated only as often as the old expiry needed, and was judged by the new one.

**Fix.** A server ends no upload until a changed expiry has run once in full, and a part that is arriving looks at the setting every second.
A server that has just started cannot tell that the expiry is new, and waits only 5 s.

**Cost.** Idle uploads stay for one more expiry after a change.

**Test.** `TestANewExpiryRunsInFullBeforeItEndsAnUpload`.
