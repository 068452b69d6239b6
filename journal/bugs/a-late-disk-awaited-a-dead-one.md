# A late disk's group waited for a dead disk (K26)

**Found by** a tester (a model). Seed 1013441 at `5530db8`: a group counted two faults where one was real, and waited for a `salvage`.

**Cause.** A group that the store refused at a start awaited every disk that was away, even a dead one that never had it.

**Fix.** The store names the missing parts, which its layout knows, and the loss awaits only their disks.

**Test.** `TestAGroupThatIsSpreadOverALateDiskDoesNotAwaitADeadOne`.
