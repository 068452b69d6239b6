# A server cannot start with no inode at all (open)

**Found by** a tester (a model). Another program took a disk's last inode. A server that restarted there did not serve, and those that ran were shown as down. All recovered once inodes were freed.

**Cause.** [The 64 spare inodes](out-of-inodes.md) hold back only Baton itself, and a start makes files.

**Fix.** None yet.

**Test.** `TestAServerStartsOnADiskWithNoInodeLeft` is expected to fail.
