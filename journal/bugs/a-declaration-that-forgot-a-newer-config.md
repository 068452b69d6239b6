# `control recover --lost` forgot that a server had a newer config

**Found by** a developer (a model), by reading. It was not shown on real processes.

**Cause.** A declaration cleared the highest version that any server had claimed, since that may have been a lost server's. The members could found an epoch before a live server, which no witness knew of, had claimed it again.

**Fix.** The earlier claim counts for 5 s more.

**Test.** `TestADeclarationDoesNotSilenceAServerWithANewerConfig`. It once failed in real time, and for a while was retried. That failure has not been repeated.
The rule depends on nothing but the clock, so the test now runs in `synctest`'s time, with one try, and checks the 5 s to the nanosecond.
