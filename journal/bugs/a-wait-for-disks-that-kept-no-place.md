# A write that waited for room on disks kept no place

**Found by** `TestBtrfsFillsUpAndGivesBackWhatIsDeleted`, in one run of CI. That test needs `mkfs.btrfs`, and had been skipped in every earlier run of format 7.

**How it showed.** As the disks filled up again after some deletes, seven PUTs waited 2.4 to 2.6 s and got 503, "the request was held up". Nothing was stored or lost.

**Wrong guesses.** That btrfs had stalled: a probe's syncs on the same file systems were quick, and `strace` showed no call of over 0.3 s. And that it was new: a6fdd5b9 has the same waits and lacks the same call, though it passed 33 runs of 33. This build failed once in 45 runs outside CI, under `strace`.

**Cause.** The PUTs waited for the deleted files' room. With `grace=1s`, the route was renewed meanwhile and the owners' marks passed the window of their first query. A late write that finds no file must then be refused, since a later delete may have been forgotten (rule P2).
A write that waits for room under a *quota* has a keeper for just that reason. One that waited for room on the *disks* had none. With the default `grace` no such wait is long enough.

**Fix.** Both waits start the same keeper. It costs about 13 queries a second for each write that waits, of which a server has at most 64.

**What stays.** Another model read the fix, and found no wrong answer but one gap. An upload of several blobs that has adopted its keeper's turn has stopped that keeper, and gets no second one.

**Test.** `TestANewFileThatWaitsForRoomOnDisksOutlastsRenewals`, in fake time, with a mutant. It failed at six seeds of six without the fix. The test on btrfs is unchanged.
