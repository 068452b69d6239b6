# K75: the part that began last counted

**Found by** a tester (a model).

**How it showed.** Of two sendings of a part through the Go client, the one that ended first could count.

**Cause.** A part kept the version that was reserved before it was sent.

**Fix.** A part looks for other sendings at its commit. If one has come since its reservation, its client [must show that it is still there](late-calls-of-the-go-client.md).

The first fix let an attempt that arrived after another sending keep its reserved version. A second tester (a model) showed that it then got 200 and never counted, even beside an abandoned sending: 5 of 5.
A third (a model) showed the same for a part whose bytes another call had sent, before a further call sent others. Another call's twin now stands for a sending only while it counts.

**Cost.** Such a part is sent twice, if it can be. If one of its attempts is in doubt, it fails as indeterminate.

**Test.** `TestTheSendingOfAPartThatEndsLastCounts`.
