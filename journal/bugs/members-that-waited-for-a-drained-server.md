# A change of the members waited for a destroyed server (K130)

**Found by** a tester (a model). After a drain, every change of the list needed `control recover --lost`.

**Cause.** Servers that have left were passed over only at an ordinary restart.

**Fix.** They are never waited for.

**Test.** `TestAChangeOfMembersDoesNotWaitForAServerThatHasLeft`.
