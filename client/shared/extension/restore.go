package extension

// RestoreParam marks the calls of a restore. It begins with x-, so that other stores ignore it.
const RestoreParam = "x-baton-restore"

// The values of RestoreParam.
const (
	// RestoreBegin has CreateBucket make a bucket that refuses deletes, unless the cluster may have deleted one of that name.
	RestoreBegin = "begin"
	// RestoreRevive is RestoreBegin without that exception.
	RestoreRevive = "revive"
	// RestoreFill has a write refused unless its bucket still refuses deletes, and exempts it from the quota if the root sends it.
	RestoreFill = "fill"
	// RestoreEnd has CreateBucket create none, and let the bucket take deletes.
	RestoreEnd = "end"
	// RestoreAsk has HeadBucket say in RestoringHeader whether the bucket refuses them.
	RestoreAsk = "ask"
	// RestoreLost exempts a write from its bucket's quota, if the root sends it.
	RestoreLost = "lost"
)

// BornParam confines RestoreFill and RestoreEnd to the bucket with this CreationDate, in milliseconds since 1970.
const BornParam = "x-baton-born"

// BucketWasDeletedCode is the error that refuses RestoreBegin.
const BucketWasDeletedCode = "BucketWasDeleted"

// RestoreEndedCode is the error that refuses RestoreFill.
const RestoreEndedCode = "RestoreHasEnded"

// RestoringHeader is "true" or "false". A cluster whose format has no such buckets leaves it out.
const RestoringHeader = "X-Baton-Restoring"

// SnapshotParam names, with RestoreBegin or RestoreRevive, the snapshot that will fill the bucket.
// RestoreAsk then gets it in SnapshotHeader, for as long as the bucket exists.
const (
	SnapshotParam  = "x-baton-snapshot"
	SnapshotHeader = "X-Baton-Snapshot"
)

// TwinHeader answers RestoreAsk at a site that has been a standby. It has two decimal numbers: the other site's
// cluster, and when the bucket was first created at either site, in milliseconds since 1970. With ListBuckets it has only the first.
const TwinHeader = "X-Baton-Twin"
