package routes

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

const (
	// outgrownFor is how long a route must stay too large or too hot. A burst is over before a split could help,
	// and the estimates for a bucket's routes are too high for a moment when a server drops one of them.
	outgrownFor = 5 * time.Second
	// A route is too hot once it takes hotStrain of an owner's cores, which leaves time to split it before they run out.
	// Below leastHotOps it is more likely that something else keeps the owner busy.
	hotStrain   = 0.2
	leastHotOps = 200
	// Above swampStrain a route splits at once.
	swampStrain = 0.5
)

// Load is a route's size and traffic.
type Load struct {
	// Records is what an owner stores, and all that a handover copies. Placement goes by it.
	Records float64
	// Bytes is the size of the route's files. But for inline bodies, they are in groups, and stay there when the route moves.
	Bytes float64
	Ops   float64
	// Strain is the largest share of an owner's cores that it takes.
	Strain float64
}

// over returns the load of one of n equal parts.
func (l Load) over(n float64) Load { return Load{l.Records / n, l.Bytes / n, l.Ops / n, l.Strain / n} }

// reading is the last load that one server reported for a route.
type reading struct {
	server config.ServerID
	Load
}

// loads holds the routes' sizes and traffic, as reported in this term.
type loads struct {
	mu       sync.Mutex
	readings map[config.RouteID][]reading
	outgrown map[config.RouteID]time.Duration // the routes that are too large or too hot, and when each may split
}

// add records a report. c is no older than the reporter's config.
func (l *loads) add(c *config.Config, server config.ServerID, reported []wire.RouteLoad, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, news := range reported {
		r := c.Route(news.Route)
		if r == nil {
			continue
		}
		owners := config.OwnersOf(r.Windows)
		l.readings[r.ID] = append(
			slices.DeleteFunc(l.readings[r.ID], func(old reading) bool { return old.server == server || !slices.Contains(owners, old.server) }),
			reading{server, Load{Records: float64(news.Records), Bytes: float64(news.Bytes), Ops: news.Ops, Strain: float64(news.Strain)}})

		_, listed := l.outgrown[r.ID]
		switch load := l.combine(r); {
		case !hasOutgrown(c, r, load):
			delete(l.outgrown, r.ID)
		case isStraining(c, load) && load.Strain > swampStrain:
			l.outgrown[r.ID] = now
		case !listed:
			l.outgrown[r.ID] = now + outgrownFor
		}
	}
}

// hasOutgrown splits a hot route only down to one server's part of its bucket. Or else one hot key, which no split
// can divide, would shred the bucket.
func hasOutgrown(c *config.Config, r *config.Route, l Load) bool {
	s := c.Settings
	return r.CanSplit() && (s.SplitBytes > 0 && max(l.Bytes, l.Records) > float64(s.SplitBytes) ||
		s.SplitOps > 0 && (l.Ops > float64(s.SplitOps) || isStraining(c, l)) && r.Span.Share()*float64(c.ServerCount()) > 1)
}

// isStraining is false where every server owns every route.
func isStraining(c *config.Config, l Load) bool {
	return l.Strain > hotStrain && l.Ops > leastHotOps && c.ServerCount() > config.Copies
}

// combine takes the traffic from the last owners and lenders, and the size from the floor's, since others may still be
// copying. It takes the middle size: an owner's estimate is off while it gains or drops another route of the bucket.
func (l *loads) combine(r *config.Route) (sum Load) {
	sizes := make([]Load, 0, len(config.Owners{}))
	for _, reading := range l.readings[r.ID] {
		if r.Windows[0].Owners.Has(reading.server) {
			sizes = append(sizes, reading.Load)
		}
		if r.Last().Owners.Has(reading.server) || r.Home().Has(reading.server) {
			sum.Ops, sum.Strain = max(sum.Ops, reading.Ops), max(sum.Strain, reading.Strain)
		}
	}
	slices.SortFunc(sizes, func(a, b Load) int {
		return cmp.Or(cmp.Compare(a.Records, b.Records), cmp.Compare(a.Bytes, b.Bytes))
	})
	if len(sizes) > 0 {
		middle := sizes[len(sizes)/2]
		sum.Records, sum.Bytes = middle.Records, middle.Bytes
	}
	return sum
}

func (l *loads) of(r *config.Route) Load {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.combine(r)
}

// due returns the routes that are to split, in order.
func (l *loads) due(now time.Duration) []config.RouteID {
	l.mu.Lock()
	defer l.mu.Unlock()
	due := core.RouteSet{}
	for id, at := range l.outgrown {
		if at <= now {
			due[id] = struct{}{}
		}
	}
	return due.Sorted()
}

// forget drops a route that has gone. If it was split, its parts share its readings until they have their own.
func (l *loads) forget(old *config.Route, parts []*config.Route) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, part := range parts {
		for _, r := range l.readings[old.ID] {
			l.readings[part.ID] = append(l.readings[part.ID], reading{r.server, r.over(old.Span.Share() / part.Span.Share())})
		}
	}
	delete(l.readings, old.ID)
	delete(l.outgrown, old.ID)
}
