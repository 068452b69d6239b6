package config

import (
	"slices"

	"baton.example/baton/internal/proto/record"
)

// HasSettled reports whether every window that a bucket had at a version has settled, or been passed by one that has.
// No write under an earlier one can then be acknowledged.
func (c *Config) HasSettled(b *Bucket, at Version) bool {
	return c.Version >= at && !slices.ContainsFunc(b.Routes, func(ref RouteRef) bool {
		r := c.Route(ref.ID)
		next := r.Window(r.Settled + 1)
		return next != nil && next.FixedAt <= at
	})
}

// InCharge picks one of the floor's owners for each key, so that they do not repeat each other's chores.
func (c *Config) InCharge(k record.Key) ServerID {
	route := c.RouteOf(k)
	if route == nil {
		return 0
	}
	owners := route.Windows[0].Owners
	return owners[record.Hash(k.Name)%uint64(len(owners))]
}
