package wire

import (
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

//msgp:vartuple Held Reach RouteCount Recent Intake BucketUsage Claim

// Measure asks a server what it holds of some buckets. The reply has a Held for each that it can speak for.
type Measure struct{ Buckets []record.BucketID }

// Held is one server's part of a bucket.
type Held struct {
	Bucket record.BucketID
	// Files and Bytes count its live records, which come from this Share of the bucket's hashes.
	Files, Bytes int64
	Share        float64
	Routes       []Reach
	Parts        int64 // of multipart uploads and files
	// Counts has the routes of a split bucket that the server has counted one by one. They may be there when the rest is not.
	Counts []RouteCount
	// Counting says that the server is reading the bucket's records, and will have Counts when it is done.
	Counting bool
	// Recent has every route that the server holds, even one that it has yet to catch up with.
	Recent []Recent
}

// Recent is what a server has lately taken of one route. All of it is in the server's counts.
type Recent struct {
	Route   config.RouteID
	Fence   record.WindowNum
	Intakes []Intake
}

// Intake is the commits that a server has taken under one window, with versions from one span of time.
type Intake struct {
	Window record.WindowNum
	Span   uint64
	// Digest is the sum of the commits' hashes.
	Digest uint64
	// The commits add at most this much. What they replace is not taken off.
	Files, Bytes, Parts int64
	// Old says that repair has had its time to spread them.
	Old bool
}

// Same reports whether two servers' intakes are of the same commits.
func (in Intake) Same(o Intake) bool {
	o.Old = in.Old
	return in == o
}

// Plus returns an intake of the commits of both.
func (in Intake) Plus(o Intake) Intake {
	in.Window, in.Digest = max(in.Window, o.Window), in.Digest+o.Digest
	in.Files, in.Bytes, in.Parts = in.Files+o.Files, in.Bytes+o.Bytes, in.Parts+o.Parts
	return in
}

// RouteCount is what a server holds of one route. Its window is zero if the server has yet to catch up after a restart.
type RouteCount struct {
	Reach               Reach
	Files, Bytes, Parts int64
}

// Claim tells a server of the room that one write holds in a bucket. One for no room releases the claim with its ID.
// The reply has the sum of the bucket's other claims in Claimed.
type Claim struct {
	Bucket                record.BucketID
	ID                    uint64 // random
	Files, Bytes, Records int64
	// Name is the key that the write is for. Of the room, it frees so much again if the file that it replaces is still there.
	Name                                 string
	FreesFiles, FreesBytes, FreesRecords int64
}

// Reach says that a server owns a window of a route, and has every record from before it.
type Reach struct {
	Route  config.RouteID
	Window record.WindowNum
}

// Tally asks a server to measure buckets across their owners, in order of name. The reply has their Usage,
// and More unless it reaches the last bucket.
type Tally struct {
	From  string
	Limit int
}

// BucketUsage is what a bucket holds.
type BucketUsage struct {
	Name         string
	Files, Bytes int64
	Quota        config.Quota
	Certainty    Certainty
}

// Certainty says how far a BucketUsage can be trusted.
type Certainty uint8

// The certainties.
const (
	Unknown   Certainty = iota // no owner answered
	Estimated                  // some did not, or a handover is under way
	Counted
)

// String is the word that users see.
func (c Certainty) String() string {
	return [...]string{"unknown", "estimated", "counted"}[min(c, Counted)]
}
