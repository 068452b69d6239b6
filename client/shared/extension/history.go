package extension

const (
	// HistoryHeader comes with ListBuckets. It is the cluster's id, a hyphen, and the present point of its config's history.
	HistoryHeader = "X-Baton-History"
	// SinceParam gives ListBuckets an earlier value of HistoryHeader.
	SinceParam = "x-baton-since"
	// WentBackHeader answers that if the cluster has provably never been at that point, so its disks have gone back.
	WentBackHeader = "X-Baton-Went-Back"
)
