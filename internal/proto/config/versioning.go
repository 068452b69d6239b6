package config

import (
	"slices"

	"baton.example/baton/internal/proto/record"
)

// ModeHasSettled reports whether every change of a bucket's versioning up to a version has settled.
// No write in an earlier mode can then be acknowledged.
func (c *Config) ModeHasSettled(b *Bucket, at Version) bool {
	return c.Version >= at && !slices.ContainsFunc(b.Routes, func(ref RouteRef) bool {
		r := c.Route(ref.ID)
		open := r.Consulted(r.Last().Num)
		return slices.ContainsFunc(open,
			func(w Window) bool { return w.FixedAt <= at && w.Versioning != open[0].Versioning })
	})
}

// RenewalsHaveSettled reports whether every renewal of a bucket's routes that was opened up to a version has settled.
// No write under an earlier window can then be acknowledged.
func (c *Config) RenewalsHaveSettled(b *Bucket, at Version) bool {
	return c.Version >= at && !slices.ContainsFunc(b.Routes, func(ref RouteRef) bool {
		r := c.Route(ref.ID)
		return slices.ContainsFunc(r.Consulted(r.Last().Num)[1:], func(w Window) bool {
			return w.FixedAt <= at && w.Num <= r.Opened && w.Owners == r.Window(w.Num-1).Owners
		})
	})
}

// InCharge picks one of the settled window's owners for each key, so that they do not repeat each other's chores.
// A stand-in may lack the old records, so the others share its keys.
func (c *Config) InCharge(k record.Key) ServerID {
	route := c.RouteOf(k)
	if route == nil {
		return 0
	}
	all, hash := route.Window(route.Settled).Owners, record.Hash(k.Name)
	picked := all[hash%uint64(len(all))]
	if !route.Borrows(picked) {
		return picked
	}
	keepers := slices.DeleteFunc(all[:], route.Borrows)
	if len(keepers) < Quorum {
		return picked // they have all copied the route
	}
	return keepers[hash/uint64(len(all))%uint64(len(keepers))]
}
