# A member could not join an epoch that waited for it

**Found by** a tester (a model). With half of the servers and a member down, the other two founded an epoch whose first version waited for those servers or that member.
The member was started, and logged "the other members have no leader" for ever.

**Cause.** A member joined only a leader that served, and a leader serves only once the first version is shown.

**Fix.** A leader admits members from its election on. They get only released versions, and serve none until it is shown.

**Cost.** A member's status has one more field.

**Test.** `TestAMemberJoinsAnEpochThatWaitsForIt`.
