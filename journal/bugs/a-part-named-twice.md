# K106: a Complete that named a part twice got 200

**Found by** a tester (a model).

**How it showed.** Baton took the last of the two, where S3 refuses.

**Cause.** Repeats were dropped on purpose.

**Fix.** The numbers must rise strictly, or the answer is `InvalidPartOrder`.

**Test.** `TestACompleteNamesNoPartTwice`.
