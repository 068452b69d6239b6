package api

import "baton.example/baton/internal/proto/record"

// MostVersionsListed bounds a page of Versions.
const MostVersionsListed = 1000

// VersionsBelow asks for a page of a key's versions, for a standby's worker. Ids are those of the site that is asked.
type VersionsBelow struct {
	ID    record.Ballot
	Limit int
	Trust Trust
}

// Versions answers a VersionsBelow, newest first. Only the last page is not full.
type Versions struct {
	Versions []record.Listed
	// Intact says that the listing has met no break in the history that the standby trusts (rule S4).
	Intact bool
}

// VersionEdit changes a standby's key on a reservation, and adds no version.
type VersionEdit struct {
	// Retag, when set, gives a version its source's tags and lock. Nothing else is done then, and the reservation stays good.
	Retag *record.Listed
	// Remove has at most record.MostGone ids.
	Remove []record.Ballot
	// Judged says that the worker has heeded the locks of those versions (rule K5), so that none refuses the edit.
	Judged bool `json:",omitempty"`
	// Placing is for the last head.
	Placing record.Placing
}
