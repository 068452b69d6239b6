# Conditions and ranges that were ignored (K106)

**Found by** a tester (a model). GetObjectAttributes ignored `If-Match`, a range that ended at 2^64-1 got the whole file, a date with a one-digit day was ignored, and `Pragma` was stored as `Cache-Control`.

**Cause.** The operation never read its conditions; the two parsers were too strict, and HTTP has a malformed header ignored; and net/http makes up a `Cache-Control` from a `Pragma`.

**Fix.** The operation shares the conditions of a GET. A number that is too large counts as the largest, and Java's dates are read. A `Cache-Control` that equals the `Pragma` is stored only if it was signed.

**Test.** `TestNoConditionOrRangeIsIgnored`, `TestAPragmaIsNotStored`.
