package extension

const (
	// LimitHeader marks the 503 of a call that is past its bucket's limit, which every server would give.
	// It names the limit: "calls" or "bytes".
	LimitHeader = "Baton-Limit"
	// PacedHeader comes with a transfer that its bucket's limit may slow down, as it would on any server.
	PacedHeader = "Baton-Paced"
	// FollowsHeader comes with an attempt that is sent while an earlier one is unanswered. It has the host of that
	// one's server, which then counts the two as one call.
	FollowsHeader = "Baton-Follows"
	// UpkeepHeader marks the calls of the operator's tools, such as a backup. If it is signed, by a key that may read
	// every bucket, the call is neither limited nor metered.
	UpkeepHeader = "Baton-Upkeep"
)
