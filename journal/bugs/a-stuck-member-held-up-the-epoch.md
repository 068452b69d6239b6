# A member with a hung disk kept the control plane down

**Found by** a tester (a model).

**How it showed.** With one member's disk frozen, a restart of a second left no controller for good.

**Cause.** The first member left its epoch, and etcd waited for the disk as it closed. No write to the archive was under way, so the member went on answering as one in an epoch, and the others founded none.

**Fix.** A member that has been entering or leaving an epoch for 5 s counts as absent.

**Cost.** None.

**Test.** `TestAMemberThatCannotLeaveItsEpochHoldsUpNoOther`.
