# K23: a disk out of inodes hung its server

**Found by** a tester (a model).

**How it showed.** PUTs got 500 or hung, and every server was shown as down.

**Cause.** Free space was judged by blocks alone, so the stores took writes until they had to make a file, and then waited for one.

**Fix.** A file system that is down to its last 64 inodes shows no free space. The stores then act as on any device that something else has filled.

**Cost.** None.

**Test.** `TestAFileSystemOutOfInodesIsFull` and `TestDisksOutOfInodesRefuseWritesServeTheRestAndRecover`.
