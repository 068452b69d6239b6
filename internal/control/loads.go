package control

import (
	"errors"
	"slices"
	"sync"
	"time"

	"baton.example/baton/internal/config"
	"baton.example/baton/internal/wire"
)

const (
	// recordBytes is about what a file takes on disk besides its body.
	recordBytes = 128
	// measuredAfter is how old a term is when every server that is up has reported all its loads.
	measuredAfter = 2500 * time.Millisecond
	// hotFor is how long a route must stay above split-ops. A burst is over before a split could help.
	hotFor = 10 * time.Second
)

// errUnmeasured puts off an order that goes by the routes' sizes.
var errUnmeasured = errors.New("the servers have not reported their loads yet")

// load is what a route costs each of its owners.
type load struct{ bytes, ops float64 }

// reading is the last load that one server reported for a route.
type reading struct {
	server config.ServerID
	load
}

// loads holds the routes' sizes and traffic, as reported in this term.
type loads struct {
	mu       sync.Mutex
	readings map[config.RouteID][]reading
	outgrown map[config.RouteID]time.Duration // the routes that are too large or too hot, and when each may split
}

// credit records a report. c is no older than the reporter's config.
func (l *loads) credit(c *config.Config, server config.ServerID, reported []wire.RouteLoad, now time.Duration) {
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
			reading{server, load{float64(news.Bytes + news.Files*recordBytes), news.Ops}})

		due, listed := l.outgrown[r.ID]
		switch sum, s := l.combine(r), c.Settings; {
		case r.CanSplit() && s.SplitBytes > 0 && sum.bytes > float64(s.SplitBytes):
			l.outgrown[r.ID] = now
		case r.CanSplit() && s.SplitOps > 0 && sum.ops > float64(s.SplitOps) && width(r)*float64(c.ServerCount()) > 1:
			// The bound on its width stops one hot key, which no split can divide, from shredding its bucket.
			if !listed {
				due = now + hotFor
			}
			l.outgrown[r.ID] = due
		default:
			delete(l.outgrown, r.ID)
		}
	}
}

// width is the share of its bucket's hashes that a route has.
func width(r *config.Route) float64 { return (float64(r.Span.To-r.Span.From) + 1) / (1 << 64) }

// combine takes the size from the floor's owners, since others may still be copying, and the traffic from the last window's.
func (l *loads) combine(r *config.Route) (sum load) {
	for _, reading := range l.readings[r.ID] {
		if r.Windows[0].Owners.Has(reading.server) {
			sum.bytes = max(sum.bytes, reading.bytes)
		}
		if r.Last().Owners.Has(reading.server) {
			sum.ops = max(sum.ops, reading.ops)
		}
	}
	return sum
}

func (l *loads) of(r *config.Route) load {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.combine(r)
}

// due returns the routes that are to split, in order.
func (l *loads) due(now time.Duration) []config.RouteID {
	l.mu.Lock()
	defer l.mu.Unlock()
	due := routeSet{}
	for id, at := range l.outgrown {
		if at <= now {
			due[id] = struct{}{}
		}
	}
	return due.sorted()
}

// forget drops a route that has gone. If it was split, its halves share its readings until they have their own.
func (l *loads) forget(id config.RouteID, halves []*config.Route) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, half := range halves {
		for _, r := range l.readings[id] {
			l.readings[half.ID] = append(l.readings[half.ID], reading{r.server, load{r.bytes / 2, r.ops / 2}})
		}
	}
	delete(l.readings, id)
	delete(l.outgrown, id)
}
