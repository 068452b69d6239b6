# A vouch for a disk that went back unseen (K30)

**Found by** the simulator, which excused such runs, and by a tester (a model), who showed it with one faulty server and a slow handover: stale reads, deleted files back, and acknowledged files overwritten.

**Cause.** The disk check took a witness's silence for consent, and the controller then vouched for the server when another owner was down or the route was slow to settle. With the third owner it made a quorum that lacked the write, for requests and for pulls.

**Fix.** A disk that nobody contradicts is only *in doubt*, and no vouch reaches behind such a boot. A pull may use it only together with every other owner that has not lost its disk: each write is on two, so one that went back cannot hide it. That is how a cluster starts after a power cut.
No amount of durable evidence could do instead, since the silent owner may be the only one that saw the last write.

So that a crashed process beside a dead server still serves, the machine itself can prove the disk whole. Each position goes to a 16-byte file in `/dev/shm` before any message shows it. That file outlasts the process, is in no snapshot of a disk, and is locked while the process lives.

**Cost.** If a machine reboots, or a container gets a new `/dev/shm`, while another owner is down, their common routes refuse until that owner is back, starts with an empty disk, or is given up by `salvage`. That is two faults. A write to memory for each group commit. The rule begins with format 4.

**Tests.** `TestADiskThatWentBackUnseenOutvotesNobody`, `TestADiskInDoubtServesOnceTheDeadOwnerIsGivenUp`, `TestAProcessThatRestartsOnItsMachineServesBesideADeadOwner`. The simulator now fails a run that vouches for such a disk. It used to demand service beside a server that had lost power and a second faulty one. It now demands service with all of them up, and beside the faulty one once the doubt is over.
