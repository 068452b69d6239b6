package config

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"baton.example/baton/internal/proto/record"
)

// MaxBucketRoutes bounds the routes of a bucket, all of which a listing must ask. It is a power of two.
const MaxBucketRoutes = 256

// CanSplit reports whether the route's halves would be no narrower than MaxBucketRoutes allows.
func (r *Route) CanSplit() bool { return r.Span.To-r.Span.From >= 1<<64/MaxBucketRoutes }

// Halves returns the routes that a split at the given version makes of r. They take the two ids after last.
func (r *Route) Halves(last RouteID, born Version) (lower, upper *Route) {
	a, b := *r, *r
	a.ID, b.ID, a.Born, b.Born = last+1, last+2, born, born
	a.Span.To = r.Span.From + (r.Span.To-r.Span.From)/2
	b.Span.From = a.Span.To + 1
	return &a, &b
}

// find returns the place in b.Routes of the route that serves a hash.
func (b *Bucket) find(hash uint64) int {
	i, found := slices.BinarySearchFunc(b.Routes, hash, func(ref RouteRef, h uint64) int { return cmp.Compare(ref.From, h) })
	if !found {
		i--
	}
	return i
}

// RoutesIn returns the routes that overlap a span, in order. Routes never merge, so the span of a former route
// gives exactly the routes that it has become.
func (c *Config) RoutesIn(span record.Span) (routes []*Route) {
	if b := c.Bucket(span.Bucket); b != nil {
		for i := b.find(span.From); i < len(b.Routes) && b.Routes[i].From <= span.To; i++ {
			routes = append(routes, c.Route(b.Routes[i].ID))
		}
	}
	return routes
}

// LowestFloor returns the version that fixed the oldest floor of a bucket's routes. No record that was sent under
// the windows of an earlier version can still turn up. Every version is earlier if the bucket has gone.
func (c *Config) LowestFloor(bucket record.BucketID) Version {
	lowest := Version(math.MaxUint64)
	for _, r := range c.RoutesIn(record.Span{Bucket: bucket, To: math.MaxUint64}) {
		lowest = min(lowest, r.Windows[0].FixedAt)
	}
	return lowest
}

func (e *editor) split(id RouteID) error {
	parent, ok := e.routes.edit(e.Config).Delete(id)
	if !ok || !parent.CanSplit() {
		return errors.New("no such route, or it is too narrow")
	}
	lower, upper := parent.Halves(e.LastRoute, e.Version)
	e.LastRoute = upper.ID
	e.routes.edit(e.Config).Set(lower.ID, lower)
	e.routes.edit(e.Config).Set(upper.ID, upper)
	b := *e.Bucket(parent.Span.Bucket)
	i := b.find(parent.Span.From)
	b.Routes = slices.Concat(b.Routes[:i], []RouteRef{{lower.Span.From, lower.ID}, {upper.Span.From, upper.ID}}, b.Routes[i+1:])
	e.addBucket(&b)
	e.changed = append(e.changed, id, lower.ID, upper.ID)
	return nil
}
