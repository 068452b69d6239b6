# A pause just after the kernel's answer made a request young

**Found by** reading the code, since `record/01` still showed about once in 250 files: an abandoned change of tags undid a later one.

**Cause.** A request's age came from the kernel, and was taken from a time that was read afterwards. A pause between the two was lost, so the call seemed in time.

**Fix.** The time is read first. A pause in between now counts twice, which can only have a call refused.

**The same mistake, once more.** The script still showed, once in 431, on a plain file. A read noted its time after it had ended. A pause between the two, just after a header was read, left no lull to see. So the body, which had lain in the socket, was dated as it was read. A read now notes the time before it takes its bytes. Old versions had [a cause of their own](a-row-that-outlived-its-head.md).

**Wrong guess.** That a change of an old version's tags can miss a head that one owner has. The simulator showed that rule V4 prevents that.

**Test.** `TestAPauseJustAfterAHeaderIsReadMakesNoBodyYoung`. No test can yet stop the process at the first point.
