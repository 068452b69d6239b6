# Seven bugs at the front door that stay open, or are none

Each was looked at again by a model. The [known issues](../../docs/reference/known-issues.md) name the tests.

**An upload with an attempt in doubt goes beneath a rival.** Take two runs. In one, the silent server has stored nothing. In the other it has stored the upload, a reader has seen it, and the rival has replaced it. Without versions a plain save keeps nothing of what it replaces, so the client and the owners have the same state in both. To go on top would make the second run's write take effect twice. That leaves going beneath, which is a valid order of two overlapping calls, or failing in doubt at each failover on a busy key. A fix needs plain saves to record what they replace.

**A refusal becomes a 500 if a gateway's first server has failed under the write.** That server had the whole body, and may have been given room before the quota was reached. It may also only be paused. A 403 says that nothing has changed, and nobody knows that. An attempt that had not sent its whole body leaves no doubt already.

**A file that lost its twin before format 6.** Format 5 did not note when a version was replaced, so such a file looks like any other that was undeleted. An attempt made all of those ignore `If-Modified-Since` with their own date. `TestARemovedVersionIsNotRevalidated` refused that: it turns a rare wrong 304 into a common wrong 200. For `If-Unmodified-Since` it would be a 412 for good. It was undone.

**A page of the first ListObjects has no bound.** S3 promises `NextMarker` only with a delimiter, and otherwise has clients go on from the last key. Apache Libcloud's `iterate_container_objects` does so, and would repeat an empty truncated page for ever. Ending only pages that have a key gains nothing, since the next one begins in the same run of markers. With a delimiter, a marker inside a folder stands for the whole folder, so a page that ended there would hide live files.

**A header that never ends.** One with few names is held just as long, and in as much memory, so an earlier refusal would protect nothing. It would still take [a second parser](headers-that-took-memory.md).

**Slow clients get 503.** 4,000 of them on two cores of a crowded machine failed 2,974 transfers of 8,926. The errors that were printed were admission's `SlowDown`. A transfer gives up its turn while it waits for its client, so it uses cores that admission does not count. The clients that are between two transfers then form a standing queue, and one of over 512 counts as an overload. A test shows this in fake time. The servers' logs also had a few slow uploads that were refused as held up, and those were not traced. To let such a queue stand would bring back the long waits that shedding is for.

**OpenTofu's `and { prefix = ... }` gets 501, which is right.** `And` with only a prefix is taken. The provider adds `ObjectSizeGreaterThan` of 0, which an empty file is not. To ignore it would expire files that the rule spares, and filters by size are a feature that Baton lacks. The manual now says what to write. `TestALifecycleRuleForFilesOfOverZeroBytesIsRefused` holds this.
