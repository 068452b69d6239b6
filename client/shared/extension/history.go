package extension

const (
	// HistoryHeader comes with ListBuckets. It is the cluster's id, a hyphen, and the present point of its config's history.
	HistoryHeader = "X-Baton-History"
	// LastingHeader comes with it once every server gives one and there is no way back, so a cluster that then gives none has gone back.
	LastingHeader = "X-Baton-History-Lasts"
	// SinceParam gives ListBuckets an earlier value of HistoryHeader.
	SinceParam = "x-baton-since"
	// MarkParam has ListBuckets first add a point to the history, which no earlier snapshot has.
	MarkParam = "x-baton-mark"
	// WentBackHeader answers SinceParam if the cluster has never been at that point, so its disks have gone back, or if it can no longer tell.
	WentBackHeader = "X-Baton-Went-Back"
	// BreakHeader answers SinceParam if the cluster knows that it has, or may have, lost writes since that point.
	BreakHeader = "X-Baton-Break"
	// BreakLost is its value if the cluster has done without data.
	BreakLost = "lost"
	// BreakDoubted is its value if disks could not be proven whole.
	BreakDoubted = "doubted"
)
