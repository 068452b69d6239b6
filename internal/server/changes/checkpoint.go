package changes

import (
	"cmp"
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

//go:generate go tool codecgen -file checkpoint.go -d "limit arrays:4194304 maps:64"
//msgp:vartuple Checkpoint Log Stretch Baseline

// Checkpoint is how far a consumer has come.
type Checkpoint struct {
	// Bucket is zero unless the consumer has named one. It never follows a later bucket of that name.
	Bucket record.BucketID
	Logs   []Log // in order of server id
	Open   []record.Hint

	// The rest is as of the last pass that had the latest config.
	Config     config.Version
	Hash       config.Hash
	Sent       config.Time
	LastBucket record.BucketID
	Buckets    int       // how many were in the scope
	Stretches  []Stretch // in order
}

// Log is the consumer's place in one server's change log.
type Log struct {
	Cursor record.Position
	// Gap is a config version that has the stamp of every line which the consumer has missed, or zero (rule F4).
	Gap config.Version
}

// Stretch gives a Baseline to the keys from a bucket and a hash up to the next Stretch. Routes that keep up all have
// the same one, so a checkpoint does not grow with their number, and the halves of a split route inherit its own.
type Stretch struct {
	Bucket   record.BucketID
	From     uint64
	Baseline Baseline
}

// Baseline names the floor of a route before which the consumer has everything. The zero Baseline names none.
type Baseline struct {
	// Seen is a config in which it was the floor.
	Seen config.Version
	// Past is a version before the one that fixed it. Gaps up to there have missed nothing since.
	Past config.Version
	// Resolved is the Sent of the last pass that resolved the route.
	Resolved config.Time
}

// BaselineAt returns the baseline of the route that has a hash of a bucket.
func (c *Checkpoint) BaselineAt(bucket record.BucketID, hash uint64) Baseline {
	if bucket > c.LastBucket { // it was empty then
		return Baseline{Seen: c.Config, Past: c.Config, Resolved: c.Sent}
	}
	i, found := slices.BinarySearchFunc(c.Stretches, hash, func(s Stretch, hash uint64) int {
		return cmp.Or(cmp.Compare(s.Bucket, bucket), cmp.Compare(s.From, hash))
	})
	switch {
	case found:
		return c.Stretches[i].Baseline
	case i > 0:
		return c.Stretches[i-1].Baseline
	}
	return Baseline{}
}

// extend gives a baseline to a route that follows those of the stretches.
func extend(stretches []Stretch, span record.Span, b Baseline) []Stretch {
	if n := len(stretches); n > 0 && stretches[n-1].Baseline == b {
		return stretches
	}
	return append(stretches, Stretch{span.Bucket, span.From, b})
}

// resolved returns the oldest resolved time of any route, including those of buckets that are yet to be made.
func (c *Checkpoint) resolved() config.Time {
	oldest := c.Sent
	for _, s := range c.Stretches {
		oldest = min(oldest, s.Baseline.Resolved)
	}
	return oldest
}

// isOutside reports whether the latest config does not follow from the checkpoint's, as after its control plane has
// been recovered from an old copy. The checkpoint's versions and ids then mean nothing.
func (c *Checkpoint) isOutside(latest *config.Config) bool {
	return c.Config != 0 && (latest.Version < c.Config || latest.Contradicts(c.Config, c.Hash))
}
