# A hedged reservation marks a file's second as shared (open)

**Found by** a tester (a model). A file that the Go client had saved once got 412 for `If-Unmodified-Since` with its own date.

**Cause.** Each of the two reservations is announced under an id of its own, so the unused one counts as a rival write.

**Fix.** None yet. It refuses, and serves nothing wrong.

**Test.** None.
