# A control member exits on a full disk

**Found by** a developer (a model).

**How it showed.** Another program filled a member's disk, and the member exited at the next changes of the config. Under systemd it started and failed again for as long as the disk was full.

**Cause.** The archive takes no write after one has failed, and etcd ends the process if its own fails.

**A fix that was undone** (6b943561). On either failure for lack of room, the process ran its program again, and waited for about 140 MiB. A tester (a model) found three new bugs in it:

- With 133 MiB free the member stayed out for good, where systemd had brought it back in a second.
- Out of inodes, it began again once a second, and two such members went through 49 epochs in a minute.
- It lost 7 of 316 SIGTERMs that came as it began again.

It did only what systemd does, and did it worse.

**Cost of undoing it.** A member that nothing restarts stays down until an operator starts it.

**Turned down.** Stopping etcd within the process: it finds the failure while it holds its own locks, and going on would apply changes to a database that has lost some. Leaving when room runs low: a disk can fill between two looks. Asking for room at every start: that would stop members that run today.

**Test.** `TestAControlMemberOutlastsAFullDisk` is expected to fail.
