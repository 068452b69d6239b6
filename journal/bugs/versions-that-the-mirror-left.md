# The mirror left a deleted bucket's versions in silence

**Found by** a tester, with MinIO as the old store.

**How it showed.** The old store deleted a versioned bucket. `mirror --delete` exited 0, but the bucket stayed in Baton, and each file could be read by its version. In 0.5.0 the bucket went.

**Cause.** Since [an earlier fix](a-copy-in-doubt-that-was-deleted.md) the copy keeps versions if its source does. So the mirror's deletes only added markers, and it passed over the refusal of DeleteBucket.

**Fix.** Each run with `--delete` names such a bucket and fails, until the versions are gone. Then it deletes the bucket.

**Turned down.** Removing the versions by id. The state knows only a key's last copy, so an older version may be an app's save. `--accept-loss` is given for many other reasons, and would take those saves too.

**Cost.** The operator must remove the versions.

**Test.** `TestAMirrorNamesADeletedBucketWhoseCopyStillHasVersions`.
