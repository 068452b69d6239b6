package sim

import (
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/coord"
)

// listAcrossSplit is told of a split before any server is. It lists the bucket through a server that hears of it late.
func (s *sim) listAcrossSplit(r *config.Route) {
	n, b := s.coordinator(nil), s.config.Bucket(r.Span.Bucket)
	if n == nil || b == nil || !s.storming {
		return
	}
	s.lag(n, 1)
	s.during(s.UpTo(50*ms), func() {
		if n.serving() {
			s.list(n, b.Name, coord.Selection{Delimiter: world.Pick(s.World, "", "/"), Limit: world.Pick(s.World, 1, 2, 100)})
		}
	})
}

func (s *sim) observeListing(asked *wire.List, reply *wire.ListReply) {
	s.reachIf(listedRoutes, len(asked.Routes) > 1)
	s.reachIf(tombstonesHidden, reply.Hid)
	s.reachIf(tombstonesAsked, asked.Tombstones)
	for _, v := range reply.Routes {
		// While no bucket has been deleted, only a split takes a route away.
		s.reachIf(listingMetSplit, v.Status == wire.NoRoute && s.reached[bucketDeleted] == 0)
	}
}
