# A slow attempt at a part undid a later sending

**Found by** a tester (a model). The body of a Go client's UploadPart stalled, and its hedge landed. The part was sent anew. The stalled body then arrived and counted, so Complete got `InvalidPart`.

**Cause.** Since the fix of K75, an attempt takes a fresh version at its commit, and it looked for later sendings only before its body.

**Fix.** Before it commits, it looks for the same bytes sent since its reservation. If they are there, the call has taken effect, and it writes nothing.

**Cost.** One more listing for each part from the Go client.

**Test.** `TestASlowAttemptAtAPartThatHasLandedUndoesNoLaterSending`.
