# A control member never votes from its disk

## The problem

An early experiment with three embedded etcd members showed that a member with an old or empty directory can undo committed writes. A and B commit while C is down, both stop,
and B returns old or empty together with C: a linearizable read then fell from revision 25 to 5. For Baton that would unfix a window that servers have already served.
The same command must restart a member whatever happened to its directory, so the member has to be safe without being told.

## Options (the first three were only reasoned about)

1. **Detect the rollback, and resume the etcd identity if the disk passes.** This was the plan. A boot counter that the others remember misses a copy taken during the same boot.
   Their memory of B's log position misses the case above, where only A knew, and raft does not keep that position on disk. Even with A back, B and C can elect a leader without it.
   To be safe after a full restart the members must compare logs and pick the longest, which is founding a new cluster. So this option needs all the code of the chosen one, plus a detector
   that can be wrong.
2. **Refuse, and have an operator run etcd's force-new-cluster.** Nobody knows that the disk is old, so nobody runs it.
3. **Found anew from etcd's own directory.** That means starting etcd privately on a copy that may be torn, and etcd answers a bad directory with a panic that ends the process.
4. **Never resume an identity** (chosen). A starting member joins as a learner if there is a quorum. Otherwise a majority founds a new etcd cluster, an *epoch*. Intact, old and empty disks
   take the same two paths, so the recovery code runs at every restart.

## What that needed

- **A file of our own**, the archive, because etcd's directory is thrown away. etcd therefore runs without fsync, and a version is shown only after a majority has synced its archive and said so
  through etcd. That costs a second raft round for each change. In return a snapshot never passes through raft, and the ledger is one etcd key.
- **Epoch numbers and promises**, as in Paxos. Without them, an unreleased tail on one member beats a shorter history that was released later.
- **Servers as witnesses.** Three disks that were rolled back together look healthy. Asking every server always would stop the control plane from restarting while one server is dead, which is common.
  Asking none forks the config. So half must answer, and all of them once there is any sign of loss. [The manual](../../docs/operate/troubleshooting.md#the-control-plane-does-not-start) states the gap that this leaves.
- **`--witnesses`**, since three empty members cannot tell a new cluster from a lost one. A `--bootstrap` flag would stay in the unit file and be wrong on the day that it mattered.

## Measurements and wrong guesses

All on a 32-vCPU AMD EPYC VM shared with other work; later times are in [the past runs](../runs/runs-on-one-machine.md#the-control-plane-and-calls-between-processes).

- Rejoining at every start looked too slow: the experiment took 4.3 s. Most of that was etcd's rule that all peers have been connected for 5 s. With our own check in its place
  (at most one voter missing), it takes 0.09 s.
- After two members restarted, the third waited 3 s for a leader that could never come: 3.9 to 4.2 s in four runs, and 8.0 s in a fifth. The likely cause of the 8 s was a rest between attempts as long as
  the attempt, which had hung on the old leader. A member now leaves as soon as it sees that a majority has restarted, and the rest is capped: 0.36 to 0.62 s in nine runs.
- Changing the list of members looked free, since any start can found an epoch. Working through five to three showed that it is not: three of the old five are a quorum while two of the new three
  are a majority. The archive now names its members, and a new list waits for the former ones to stop.

Eight rules were removed in turn, and `go test ./internal/control/ledger` failed for each: taking a server's better copy, needing all servers after a loss, needing half otherwise, comparing hashes,
ranking by epoch, hiding a version until a majority has it, waiting for a member that may be running, and heeding a server that is no witness. `go test ./test -run Control` does the same faults
on real processes.

## A learner that never gave up
`TestControlPlaneChaos` had passed many times before seed 6013846628952054990 left the control plane down for good. Two restarted members said that the others had no leader,
and the third logged nothing at all. It had been admitted as a learner and had heard from its leader, but had not caught up when both voters were killed.

A member left a dead epoch in two ways, and neither applied. One needs it to have seen a released version. The other needs etcd to report no leader, and a learner
calls no elections, so it never does. Now a leader counts only while a majority of members are in an epoch.

Stopping both voters at every 3 ms after a member's start hung 19 of about 98 runs before the change, and none of 98 after. Twelve of those moments are now
`TestAJoiningMemberLeavesAnEpochWhoseVotersHaveGone`; since it depends on timing, it can miss the fault. The simulator replaces etcd, so it could not have found this.

## A member that rejoins
**It often took 6 s to be ready.** etcd says that it is ready once its own first proposal is applied, and tries that again after 6 s. A joiner proposes as soon as it hears of a leader.
Then it installs its first snapshot, which restarts its connections to all peers. etcd's log showed the snapshot, and the proposal's timeout 6 s later. The member now waits for a linearizable read, which proves as much and which etcd repeats within half a second.
In `TestBucketsComeAndGoWhileControllersRestart`, on a busy 32-vCPU VM, three restarts of eight took 6.1 to 6.2 s before. Four of four took 0.3 to 0.7 s after.

**It was ready before it had a vote,** in three restarts of three (`TestAMemberServesOnlyOnceItVotes`). Whoever then stopped the next member could leave no quorum, and the others wait 3 s before they found a new epoch.
That is the likely cause of a CreateBucket that failed during a rolling restart. A member now serves only once it has been promoted.
