# A long copy onto a busy key never succeeded

**Found by** a tester (a model). With no fault, a copy of 300 MiB onto a key that was saved each second got 503 at every try.

**Cause.** A write that has waited for over 100 ms may have lost its client, so it replaces nothing that began since. A copy's own work counts as such a wait. It could succeed as replaced only by a write that came after its commit began.

**Fix.** A copy of over 1 MiB notes the key's state as it begins, so any plain write since then has replaced it, and it succeeds. That became [a rule for all long writes](long-writes-taken-for-late.md).

**Cost.** One more query for each such copy.

**Test.** `TestALongCopySucceedsAndUndoesNothingThatCameMeanwhile`.
