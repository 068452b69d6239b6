package ext

import (
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/config"
)

// clientsFollowIn is how long after a window's start its clients may still be turning to its owners, each by its own clock.
const clientsFollowIn = 10 * time.Second

// ChangesHands reports whether a route is about to get other owners, or may just have got them.
func ChangesHands(r *config.Route, now time.Time) bool {
	last := r.Last()
	return last.Num > 1 && !last.Periodic && now.Sub(last.Start.Std()) < clientsFollowIn
}

// RoutesOf tells a routing client who owns each of a bucket's routes, and from when.
func RoutesOf(cfg *config.Config, b *config.Bucket) extension.Routes {
	routes := extension.Routes{Format: extension.RoutesFormat, Version: uint64(cfg.Version)}
	routes.Cluster, routes.AlwaysSaid = ClusterName(cfg), true
	routes.PromotedFrom, routes.Reign = promotedFrom(cfg), cfg.Site.Reign
	for _, ref := range b.Routes {
		r, route := cfg.Route(ref.ID), extension.Route{From: ref.From}
		for _, w := range r.Consulted(r.Last().Num) {
			window := extension.Window{Number: uint32(w.Num), Start: w.Start.Std()}
			for _, id := range w.Owners {
				window.Owners = append(window.Owners, cfg.Server(id).Endpoint)
			}
			route.Windows = append(route.Windows, window)
		}
		routes.Routes = append(routes.Routes, route)
	}
	return routes
}
