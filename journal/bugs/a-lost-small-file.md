# A small file with three damaged copies (K6)

**Found by** a tester (a model). A file of 4 KB whose three copies were damaged passed `audit --read`, hung a GET for 20 s, and stuck a drain at 99%.

**Cause.** Only blobs could be lost. A record without its body could not be read, committed again or handed over, and the audit skipped small files.

**Fix.** An owner that cannot heal a body, or a new owner that is shown a record without one, asks every server that could have it, twice. If all answer that they have not, the record is committed again as lost, and then needs no body. `audit --read` reads small files, which makes their owners look.

**Cost.** `audit --read` makes one query for each small file. The first read of such a file takes a second or two. The mark begins with format 4.

**Tests.** `TestASmallFileWithNoSoundCopyIsNamedAndFailsAtOnce`, `TestASmallFileWithNoSoundCopyHoldsUpNoMove`, `TestASmallFileIsNotCalledLostWhileAnOwnerIsSilent`.
