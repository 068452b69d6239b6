# K75: the part that began last counted

**Found by** a tester (a model).

**How it showed.** Of two sendings of a part through the Go client, the one that ended first could count.

**Cause.** A part kept the version that was reserved before it was sent.

**Fix.** A part takes its version at its commit. Only an attempt that comes after a later sending keeps its reserved one. If another sending came while its body was on its way, its client [must show that it is still there](late-calls-of-the-go-client.md).

**Cost.** Such a part is sent twice, if it can be.

**Test.** `TestTheSendingOfAPartThatEndsLastCounts`.
