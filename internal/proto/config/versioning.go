package config

import "slices"

// HasSettled reports whether every window that a bucket had at a version has settled, or been passed by one that has.
// No write under an earlier one can then be acknowledged.
func (c *Config) HasSettled(b *Bucket, at Version) bool {
	return c.Version >= at && !slices.ContainsFunc(b.Routes, func(ref RouteRef) bool {
		r := c.Route(ref.ID)
		next := r.Window(r.Settled + 1)
		return next != nil && next.FixedAt <= at
	})
}
