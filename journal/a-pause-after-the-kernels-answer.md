# A pause just after the kernel's answer made a request young

**Found by** reading the code, since `record/01` still showed about once in 250 files: an abandoned change of tags undid a later one.

**Cause.** A request's age came from the kernel, and was taken from a time that was read afterwards. A pause between the two was lost, so the call seemed in time. The script has shown again since the fix, once in 288, so it has another cause, which is not known.

**Fix.** The time is read first. A pause in between now counts twice, which can only have a call refused.

**Wrong guess.** That a change of an old version's tags can miss a head that one owner has. The simulator showed that rule V4 prevents that.

**Test.** None. No test can yet stop the process at that point.
