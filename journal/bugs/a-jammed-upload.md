# K79: refused Completes jammed their upload

**Found by** a tester (a model).

**How it showed.** After two refused Completes, or one whose server died, the upload could be neither completed nor aborted.

**Cause.** Only the Complete that had made a claim alone could release it.

**Fix.** Any call settles a claim that is 5 s old: it fences the claim, reads the file, and opens the upload again if none can have been made.

**Cost.** Such a call waits for up to 5 s.

**Test.** `TestRefusedCompletesLeaveTheirUploadOpen`, `TestAnUploadOutlivesTheDeathOfItsComplete`.
