# `secret retire` passed a member whose disk had hung

**Found by** a tester (a model).

**How it showed.** One member's disk hung during a rotation's last restarts. `secret retire` named nobody, and the old secret alone read every bucket's name from that disk.

**Cause.** Such a member answers a ping, so it was not silent. It fails the question about its state, and the command took a failure for "not stale".

**Fix.** The command asks again for 10 s, and then names each member that has not said that it is renewed.

**Cost.** Beside a member that is down, the command takes those 10 s, and names it.

**Test.** `TestAMemberThatCannotSayCountsAsOpenedByARetiredSecret`.
