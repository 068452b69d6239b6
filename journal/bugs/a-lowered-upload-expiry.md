# Lowering upload-expiry aborted busy uploads

**Found by** a tester (a model).

**How it showed.** An upload that was sending got 404 once the expiry was lowered.

**Cause.** Its record had been dated only as often as the old expiry needed, and was judged by the new one.

**Fix.** A server ends no upload until a changed expiry has run once in full, and a part that is arriving looks at the setting every second.
A server that has just started cannot tell that the expiry is new, and waits only 5 s. So the date of the upload's record is not trusted alone: no upload is ended while one of its parts is younger than the expiry.

**Cost.** Idle uploads stay for one more expiry after a change. Ending an upload lists its parts once more.

**Test.** `TestANewExpiryRunsInFullBeforeItEndsAnUpload` and `TestAnUploadOutlastsARestartJustAfterItsExpiryIsLowered`.
