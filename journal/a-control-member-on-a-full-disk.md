# A control member exited on a full disk

**Found by** a developer (a model).

**How it showed.** Another program filled a member's disk, and the member exited at the next changes of the config. Under systemd it started and failed again for as long as the disk was full.

**Cause.** The archive takes no write after one has failed, and etcd ends the process if its own fails.

**Fix.** On either failure for lack of room, the process runs its program again, which is as safe as a crash. That run removes etcd's files, and listens on no peer port until there is room. A disk that fails in any other way still ends the process, as a server's first disk does.

**Turned down.** Stopping etcd within the process: it finds the failure while it holds its own locks, and going on would apply changes to a database that has lost some. Leaving when room runs low: a disk can fill between two looks. Asking for room at every start: that would stop members that run today.

**Cost.** The member needs about 140 MiB to return, and reads its secret again.

**Test.** `TestAControlMemberOutlastsAFullDisk` lets the archive fail, and then etcd, and then needs the member for a majority.
