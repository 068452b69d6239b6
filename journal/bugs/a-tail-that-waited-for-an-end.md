# A stream from an open pipe hung

**Found by** a tester (a model), in [the fix for streams](late-calls-of-the-go-client.md). No release had it. A PUT whose body gave all its bytes and no end waited until its deadline.

**Cause.** The tail followed the body's end, and not its length.

**Fix.** It follows the length.

**Cost.** None.

**Test.** `TestAStreamNeedsNoEndAfterItsLength`, `TestATailFillsUpNoStreamThatIsShort`.
