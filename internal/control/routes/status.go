package routes

import (
	"slices"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// AtRest reports whether a route is complete on three sound owners. Nearly all are, and need no closer look.
func AtRest(r *config.Route, sound []config.Version) bool {
	w := r.Last()
	return len(r.Windows) == 1 && len(r.Planned) == 0 &&
		!slices.ContainsFunc(w.Owners[:], func(id config.ServerID) bool { return !w.Counts(id, sound[id]) })
}

// CountRoute needs s.Servers in order of id.
func CountRoute(s *api.Status, c *config.Config, r *config.Route, now config.Time) {
	last := r.Last()
	s.Routes.Total++
	if r.Span.From == 0 {
		s.Buckets++
		if c.Bucket(r.Span.Bucket).IsPublic() {
			s.Public++
		}
	}
	for _, id := range last.Owners {
		s.Servers[id-1].Routes++
	}
	if len(r.Moves()) > 0 {
		s.Routes.Planned++
	}
	if r.IsLent() {
		s.Routes.Lent++
	}
	for _, id := range r.Lenders() {
		s.Servers[id-1].Lent++
	}
	for _, id := range r.StandIns() {
		s.Servers[id-1].Borrowed++
	}
	switch StateOf(r, last.Num, now) {
	case api.Complete:
		s.Routes.Complete++
	case api.Settled:
		s.Routes.Settled++
	case api.Open:
		s.Routes.Open++
	default:
		s.Routes.Fixed++
	}
	age := time.Duration(now - r.Windows[0].Start)
	if age > c.Settings.FloorDeadline() {
		s.Erasing.Routes++
	}
	if age > s.FloorAge {
		s.FloorAge, s.FloorBucket = age, c.Bucket(r.Span.Bucket).Name
	}
}

// CountAwaited needs s.Servers in order of id, and the route's owners that are Unpulled. unmended says that it is crowded, and need not be.
func CountAwaited(s *api.Status, c *config.Config, r *config.Route, unpulled []config.ServerID, unmended bool) {
	last, home := r.Last(), r.Home()
	alive := func(id config.ServerID) bool { return s.Servers[id-1].Health != api.Down }
	// The renewal that a restarted owner is about to get is awaited as a plan is, and so are its pull and a hand-back to it.
	more := len(r.Moves()) > 0 || slices.ContainsFunc(unpulled, alive) || slices.ContainsFunc(r.Lenders(), alive)
	if more || !last.Periodic && r.Settled < last.Num {
		s.Awaited.Settled++
	}
	missed := slices.ContainsFunc(home[:], func(id config.ServerID) bool { return !alive(id) || s.Servers[id-1].MissesFiles() })
	if more || missed || unmended || len(c.OldHolders(r)) > 0 || !last.Periodic && r.Floor() < last.Num {
		s.Awaited.Complete++
	}
}

// CountRisks needs s.Servers in order of id. mute are servers that are up, and answer no request for the route.
// Those that are missed answer only some servers, whose calls the next fault would stop.
func CountRisks(s *api.Status, c *config.Config, r *config.Route, mute []config.ServerID, missed func(config.ServerID) bool) {
	alive := func(id config.ServerID) bool { return s.Servers[id-1].Health != api.Down }
	answers := func(id config.ServerID) bool { return alive(id) && !slices.Contains(mute, id) }
	whole := func(id config.ServerID) bool { return answers(id) && !s.Servers[id-1].MissesFiles() }
	if copies(c, r, whole) < len(config.Owners{}) {
		s.Routes.Short++
	}
	writable, full := 0, 0
	for _, id := range r.Last().Owners {
		switch {
		case !alive(id):
		case s.Servers[id-1].Full:
			full++
		default:
			writable++
		}
	}
	if full > 0 && writable < config.Quorum {
		s.Routes.Full++
	}
	if !canServe(c, r, answers) {
		s.Routes.Refusing++
	} else if !canSpareAny(c, r, func(id config.ServerID) bool { return answers(id) && !missed(id) }) {
		s.Routes.Exposed++
	}
}

// canSpareAny reports whether a route would go on serving if any one more server failed.
func canSpareAny(c *config.Config, r *config.Route, answers func(config.ServerID) bool) bool {
	return !slices.ContainsFunc(config.OwnersOf(r.Consulted(r.Last().Num)), func(failed config.ServerID) bool {
		return !canServe(c, r, func(id config.ServerID) bool { return id != failed && answers(id) })
	})
}
