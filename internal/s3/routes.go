package s3

import (
	"strconv"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
)

// clientsFollowIn is how long after a window's start its clients may still be turning to its owners, each by its own clock.
const clientsFollowIn = 10 * time.Second

// route returns the route of the request's key. Its bucket must have been found.
func (q *request) route() *config.Route {
	return q.config.RouteOf(record.Key{Bucket: q.found.ID, Name: q.key})
}

// changesHands reports whether a route is about to get other owners, or may just have got them.
func changesHands(r *config.Route, now time.Time) bool {
	last := r.Last()
	return last.Num > 1 && !last.Periodic && now.Sub(last.Start.Std()) < clientsFollowIn
}

// setStamp lets a routing client see, at no cost in requests, that its copy of the key's route is out of date.
func (q *request) setStamp() {
	if q.found != nil {
		q.set(extension.StampHeader, strconv.FormatUint(uint64(q.route().Last().FixedAt), 10))
	}
}

func (q *request) getRoutes() error {
	if q.found == nil {
		// This server's config may be behind. Asking for the bucket brings it up to date.
		caller := q.caller
		if q.access.ReadsRoutes {
			caller.Key = nil // it may know of every bucket
		}
		if err := q.Backend.HeadBucket(caller, q.bucket); err != nil {
			return err
		}
	}
	cfg := q.Backend.Config()
	b, err := q.bucketIn(cfg, access.Route)
	if err != nil {
		return err
	}
	routes := extension.Routes{Format: extension.RoutesFormat, Version: uint64(cfg.Version)}
	routes.Cluster, routes.AlwaysSaid = clusterName(cfg), true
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
	return q.respondJSON(routes)
}
