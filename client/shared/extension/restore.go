package extension

// RestoreParam marks the calls of a restore. It begins with x-, so that other stores and earlier releases ignore it.
const RestoreParam = "x-baton-restore"

// The values of RestoreParam.
const (
	// RestoreBegin has CreateBucket make a bucket that refuses deletes.
	RestoreBegin = "begin"
	// RestoreEnd has CreateBucket create none, and let the bucket take deletes.
	RestoreEnd = "end"
	// RestoreAsk has HeadBucket say in RestoringHeader whether the bucket refuses them.
	RestoreAsk = "ask"
	// RestoreLost exempts a write from its bucket's quota, if the root sends it.
	RestoreLost = "lost"
)

// RestoringHeader is "true" or "false".
const RestoringHeader = "X-Baton-Restoring"
