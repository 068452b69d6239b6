# K75: the part that began last counted

**Found by** a tester (a model).

**How it showed.** Of two sendings of a part through the Go client, the one that ended first could count.

**Cause.** A part kept the version that was reserved before it was sent.

**Fix.** Only an attempt that comes after a later sending keeps its reserved version.

**Test.** `TestTheSendingOfAPartThatEndsLastCounts`.
