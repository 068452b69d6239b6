# A server could not start with no inode at all

**Found by** a tester (a model). Another program took a disk's last inode. A server that restarted there did not serve, and those that ran were shown as down. All recovered once inodes were freed.

**Cause.** [The 64 spare inodes](out-of-inodes.md) held back only Baton itself, and a start makes files.

**Fix.** Each directory also has 64 empty files in `spare-inodes`. A store or the spool that lacks an inode deletes one and tries again. They are made again once the disk has plenty. A program that goes on taking every inode that is freed can still use them up.

**Cost.** 64 inodes for each directory.

**Test.** `TestAServerStartsOnADiskWithNoInodeLeft`.
