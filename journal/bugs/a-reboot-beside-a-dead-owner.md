# A machine that reboots beside a dead owner (open after a crash)

**Found by** a developer (a model), as the cost of [K30](a-vouch-for-a-disk-that-went-back.md). Their common routes refused until the dead owner was back or given up. In 0.3.0 they served.

**Cause.** Only the machine's memory could prove its disk whole, and a reboot clears that.

**Fix.** A server that is told to stop first answers and reports nothing more, and then tells the other servers where its log ends. One of them that remembers this proves the disk whole. That covers a reboot in good order, and a container that gets a new `/dev/shm`.

**Cost.** A byte in each message. A stop waits up to 300 ms for a server that does not answer.

**Why a crash cannot be covered.** Let A, B and C own a route, and compare two runs.

1. B dies. A loses power, and starts with a whole disk.
2. B is only cut off, with A. The two acknowledge a write, as they must be able to while C and the control plane are out of reach. A loses power, and starts with a disk from just before that write.

A, C and the controller have the same disks and messages in both. If they serve in the first, they serve a replaced value in the second, which is K30. So a system that acknowledges on any two of three, and distrusts disks, must refuse in the first.

If B has been down for long, the controller could have shut it out beforehand, so that every later write is on C. [Stand-ins](../decisions/stand-ins.md) now do that within seconds.

**Tests.** `TestAServerThatRebootsInGoodOrderServesBesideADeadOwner`, `TestADiskThatGoesBackInAnOrderlyRebootOutvotesNobody`. `TestARebootedServerServesBesideADeadOwner` is the first run, and is expected to fail. `TestADiskThatWentBackUnseenOutvotesNobody` is the second.
