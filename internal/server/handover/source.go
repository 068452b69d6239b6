package handover

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/assert"
	"baton.example/baton/internal/sys/env"
)

const (
	// repairEvery is how often a source is asked whether its entries have changed, unless all is quiet.
	repairEvery = time.Second
	// retryAfter is the wait after a scan has failed, or a route has been refused.
	retryAfter = 100 * time.Millisecond
	// scanTimeout is generous for one page, yet short enough that a lost message does not hold up a restart for long.
	scanTimeout = 2 * time.Second
	scanRoutes  = 4096
	// pullRoutes is few enough for the busiest routes to settle well before the rest.
	pullRoutes = 192
	warnEvery  = time.Minute
	// A pre-copy starts on its sources over a span of precopyGap for each, and of at most precopySources such gaps.
	// Pacing acts only after a page, and the first pages from forty sources at once would stall requests.
	precopyGap     = 50 * time.Millisecond
	precopySources = 60
)

// source is another server whose change log this one follows.
type source struct {
	id     config.ServerID
	wake   env.Signal
	links  btree.Map[config.RouteID, *link]
	awake  btree.Map[config.RouteID, *link] // those of the links that are not asleep
	pinger pinger
	// resume is the route at which the next page begins, so that every link has its turn when more are due than a page holds.
	resume config.RouteID
	phase  time.Duration // random, and below precopyGap
	// pullWaits is set when a pull has begun since the page in hand was put together.
	pullWaits atomic.Bool
	// unanswered says that its last question in turn got no answer.
	unanswered atomic.Bool
	// copier is a second task for the same server, with only awake links: those that have many pages to go.
	// A copy can take hours, and the repair and the pulls of other routes must not wait for it. It is made on first use.
	copier   *source
	isCopier bool
}

// link is one assignment's interest in one source.
type link struct {
	assignment *assignment
	bucket     record.BucketID
	// due is when to scan next. It is Forever while the link is asleep: it has reached what was then the end of the
	// source's log.
	due time.Duration
	// scanned is where the link last put the route's cursor. The source's log has no change in the bucket from there
	// up to reached.
	scanned, reached record.Position
	// lookedBack is set once a pull has asked for the look-back span.
	lookedBack bool
	// diskFull is true while there is no room for the source's entries. The link keeps reading its log, so that deletes
	// still arrive. It does so from readAhead, while the route's cursor stays before the first entry that was turned away.
	// Only the task that has the link awake touches these three.
	diskFull  bool
	readAhead wire.Cursor
	// passedOver is set once a pull has done without an entry. The link then reads ahead too, so the route's next
	// assignment meets the entry again, and the window does not complete on owners that disagree.
	passedOver bool
}

// setDue ignores a link whose assignment has ended. The caller holds the lock.
func (s *source) setDue(l *link, due time.Duration) {
	l.due = due
	switch a := l.assignment; {
	case a.state == ended:
	case due == env.Forever:
		s.awake.Delete(a.under.Route)
	default:
		s.awake.Set(a.under.Route, l)
	}
}

// wakeLink makes a link that is asleep due at once. The caller holds the lock.
func (h *Handover) wakeLink(s *source, l *link) {
	h.moveCursor(s, l)
	s.setDue(l, 0)
	s.wake.Notify()
}

// moveCursor brings a route's cursor up to what pings have shown. The caller holds the lock.
func (h *Handover) moveCursor(s *source, l *link) {
	if l.scanned != l.reached {
		h.Owner.PassOver(l.assignment.under.Route, s.id, l.scanned, l.reached)
		l.scanned = l.reached
	}
}

// source returns the server's source, starting its task on first use. The caller holds the lock.
func (h *Handover) source(id config.ServerID) *source {
	s, ok := h.sources.Get(id)
	if !ok {
		s = &source{id: id, wake: h.Tasks.NewSignal(), phase: time.Duration(h.Runtime.Uint64() % uint64(precopyGap))}
		s.pinger.mine = h.Owner.LogEnd()
		s.pinger.changing.Store(true)
		h.sources.Set(id, s)
		h.turns.needed.Store(h.sources.Len() > fewSources)
		h.Tasks.Go(func() { h.follow(s) })
	}
	return s
}

// leaveToCopier moves a link that is awake to the source's copier, until it sleeps. The caller holds the lock.
func (h *Handover) leaveToCopier(s *source, l *link) {
	if s.copier == nil {
		copier := &source{id: s.id, wake: h.Tasks.NewSignal(), isCopier: true}
		s.copier = copier
		h.Tasks.Go(func() { h.follow(copier) })
	}
	_, wasAwake := s.awake.Delete(l.assignment.under.Route)
	assert.That(wasAwake && !s.isCopier, "route %d goes to a copier from a task that does not have it", l.assignment.under.Route)
	s.copier.begin(l, 0)
}

// begin gives a link to the source's task. The caller holds the lock.
func (s *source) begin(l *link, due time.Duration) {
	s.setDue(l, due)
	if l.assignment.state == pulling {
		s.pullWaits.Store(true)
	}
	s.wake.Notify()
}

// firstDue returns when a new assignment first scans a source. The caller holds the lock.
func (h *Handover) firstDue(a *assignment, s *source) time.Duration {
	if a.owners.Has(h.self) {
		return 0
	}
	return h.Runtime.Elapsed() + s.phase*time.Duration(min(h.sources.Len(), precopySources))
}

// follow scans one source for every route that needs it, a page at a time.
func (h *Handover) follow(s *source) {
	var nextRepair, nextWarning time.Duration
	if s.isCopier {
		nextRepair = env.Forever
	}
	for !h.Tasks.Stopped() {
		p, nextDue, idle := h.nextPage(s)
		now := h.Runtime.Elapsed()
		switch {
		case idle:
			s.wake.Wait(env.Forever)
		case now >= nextRepair && (p == nil || !p.request.Pull):
			nextRepair = h.ping(s, now)
		case p == nil:
			s.wake.Wait(min(nextDue, nextRepair) - now)
		default:
			if err := h.read(p); err != nil && !errors.Is(err, errYield) {
				if now >= nextWarning {
					h.Log.Warn("cannot read a server's changes", "server", s.id, "error", err)
					nextWarning = now + warnEvery
				}
				h.doWithout(p)
				h.Tasks.Sleep(retryAfter)
			}
		}
	}
}

// doWithout ends the pulls of a failed page that no longer need its source, which may have been given up meanwhile.
func (h *Handover) doWithout(p *page) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, l := range p.links {
		if l.assignment.state == pulling {
			h.tryToEnd(l.assignment)
		}
	}
}

// eachInTurn visits the links that are awake, from resume on and round again. The caller holds the lock.
func (s *source) eachInTurn(visit func(*link)) {
	s.awake.Ascend(s.resume, func(_ config.RouteID, l *link) bool {
		visit(l)
		return true
	})
	s.awake.Scan(func(id config.RouteID, l *link) bool {
		if id < s.resume {
			visit(l)
		}
		return id < s.resume
	})
}

// nextPage gathers the links that are due, of the most urgent kind. If none is, it says when one will be.
func (h *Handover) nextPage(s *source) (p *page, nextDue time.Duration, idle bool) {
	const (
		newPull = iota
		pull
		other
	)
	h.mu.Lock()
	defer h.mu.Unlock()
	now, best := h.Runtime.Elapsed(), other
	s.pullWaits.Store(false)
	var due []*link
	nextDue = env.Forever
	s.eachInTurn(func(l *link) {
		kind := other
		switch {
		case l.assignment.state == pulling && l.lookedBack:
			kind = pull
		case l.assignment.state == pulling:
			kind = newPull
		}
		switch {
		case l.due > now:
			nextDue = min(nextDue, l.due)
		case kind < best:
			best, due = kind, append(due[:0], l)
		case kind == best && (kind == newPull || len(due) < scanRoutes):
			due = append(due, l)
		}
	})
	if best != newPull && len(due) == scanRoutes {
		s.resume = due[len(due)-1].assignment.under.Route + 1
	}
	if best == newPull && len(due) > pullRoutes {
		slices.SortStableFunc(due, func(a, b *link) int { return cmp.Compare(a.assignment.turn, b.assignment.turn) })
		due = due[:max(pullRoutes, len(due)/16)]
	}
	if len(due) > 0 {
		p = &page{source: s, links: due, request: wire.Scan{Pull: best != other, LookBack: best == newPull}}
	}
	return p, nextDue, s.links.Len()+s.awake.Len() == 0
}
