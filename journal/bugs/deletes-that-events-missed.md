# Events missed deletes, and mixed two buckets of one name

## Deletes after a long stop

**Found by** a review (a model). The manual had it as a limit.

**How it showed.** After a stop of over an hour, or two moves of a route, `events` posted `Baton:Resync` and the route's files. A file that had been deleted meanwhile got no event, so the manual's own thumbnailer kept its thumbnail.

**Cause.** Servers forget deletes, and never wait for a follower. A listing shows only what is there.

**Fix.** The command keeps the keys that it has posted, by bucket and hash, each with the count of resyncs at which it was last seen. When a listing ends, each key of its range that neither it nor a pass has shown gets a delete. Its sequencer is just above the key's last.

**Turned down.** Having servers keep their logs for a follower: one that never returns would fill their disks, and keep erased names. Listing every file at a first start without `--existing`: that start promises only later writes, at no cost.

**Cost.** A row on disk for each posted file, and a sync before each post of stored files. A file that was never posted is still covered only by `Baton:Resync`.

**Test.** `TestADeleteThatTheLogsHaveForgottenGetsItsEvent`.

## A bucket that is made again

**Found by** a tester (a model), on real processes.

**How it showed.** A bucket was emptied, deleted, made again and filled while the webhook was down. The old deletes came after the old bucket's `Baton:Resync`, with sequencers above the new files'. An app that followed the manual dropped all 40 files.

**Cause.** The command posted the `Baton:Resync` first, and a deleted bucket's changes for a day after it.

**Fix.** A deleted bucket gets the changes of its last pass, a delete for each known file that is left, and `Baton:Resync`. Nothing follows.

**Test.** `TestADeletedBucketsLastChangesKeepItsNameAndComeBeforeItsSuccessors`. It replaces a test that demanded an event after the `Baton:Resync`.
