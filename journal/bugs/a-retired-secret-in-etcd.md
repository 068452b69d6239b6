# A retired secret still opened the members' disks

**Found by** a tester (a model). A model's review found that the tests' search for secrets was blind there.

**How it showed.** After a whole rotation, the old secret showed every bucket and key in each member's `etcd` folder.

**Cause.** A member that restarts alone copies etcd's log and pages from the others, with their old wraps. The search for leaked secrets decrypted only servers' files, so it passed emptily on members.

**Fix.** An epoch knows which retired secrets it has never used. Once every member has retired another, and enough servers answer, the leader ends the epoch, and the next has an empty etcd. `secret retire` names the members until then. The search now opens members' files, and must first find a planted name in every server, archive and etcd.

**Cost.** The control plane pauses for about a second at the end of a rotation, and once at the upgrade of a cluster that has a retired secret.

**Test.** `TestMembersThatRetireASecretOneAtATimeKeepNothingThatItOpens`.
