# A held-up Complete or copy brought a deleted file back

**Found by** a tester (a model), in [the fix for long writes](long-writes-taken-for-late.md). No release had it. The call lay in a paused server's socket, with its close hidden, until a later delete was forgotten.

**Cause.** A watch's first look counted as fresh though it found nothing after `grace`. Later looks had that check.

**Fix.** All looks go through one function, and a watch dates from its call's arrival.

**Cost.** None.

**Test.** `TestALongCopyThatWasHeldUpPastAForgottenDeleteBringsNoFileBack`.
