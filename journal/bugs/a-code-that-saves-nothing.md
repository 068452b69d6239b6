# K72: a code was accepted and never applied

**Found by** a tester (a model).

**How it showed.** With `code=3+6`, `status` showed the code and no backlog, and every file kept three copies.

**Cause.** A blob is coded only if that saves a tenth of its space, and the check of the setting did not know.

**Fix.** `--set` refuses such a code. A config that already has one still opens, and `status` shows `none` with the reason.

**Cost.** None.

**Test.** `TestACodeThatSavesNoSpaceIsRefused` and `TestNewFilesKeepCopiesWhileTheCodeIsShownAsNone`.
