package wire

import (
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

//msgp:vartuple Merged Weighed BucketUsage

// Count asks a server what it holds of some routes. The reply has a verdict for each in Scan, and its Counts.
type Count struct{ Routes []CountRoute }

// CountRoute is one route of a Count, with the names whose records are wanted.
type CountRoute struct {
	Under Under
	Names []string
}

// RouteCount is what a server holds of one route at one instant.
type RouteCount struct {
	// Weight is the route's if Exact is set. Otherwise it comes from this Share of the bucket's hashes, and is no
	// less.
	Weight record.Weight
	Exact  bool
	Share  float64
	// Grown rises by every rise in the exact Weight of a route of a split bucket.
	Grown record.Weight
	// Values has the record of each name that was asked for.
	Values []Weighed
	// Merged is how much of other servers' logs the count is sure to have.
	Merged []Merged
	// CatchingUp says that the server has not pulled the route since it started (rule 8).
	CatchingUp bool
}

// Merged is a cursor in another server's log.
type Merged struct {
	Source config.ServerID
	Log    record.Position
}

// Weighed is what one record counts for. The Size of a file of parts is in its parts' Weight, and not in its own.
type Weighed struct {
	Ballot record.Ballot
	Weight record.Weight
	Size   int64
}

// Tally asks a server to count buckets across their owners, in order of name. The reply has their Usage,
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
	Versioning   record.Versioning
	// Rules counts its lifecycle rules that are enabled.
	Rules int
	Limit config.Limit
}

// Certainty says how far a BucketUsage can be trusted.
type Certainty uint8

// The certainties.
const (
	Unknown   Certainty = iota // no owner answered
	Estimated                  // the count is not proven current, or a write is under way
	Counted
)

// String is the word that users see.
func (c Certainty) String() string {
	return [...]string{"unknown", "estimated", "counted"}[min(c, Counted)]
}
