package sim

import (
	"fmt"
	"slices"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
)

const (
	// refusalLimit is the longest that a single fault may refuse a key.
	refusalLimit = 5 * time.Second
	// restartLimit is the longest after a restart of everything. The end of a storm is held to it too.
	restartLimit = 15 * time.Second
	// settleLimit bounds the waits for the control plane, on which no request depends.
	settleLimit = time.Minute
	retryAfter  = 50 * ms
)

// prober asks for every key, again and again, through any coordinator but the faulty one, unless only its disk is slow.
type prober struct {
	*sim
	faulty   *node
	slowDisk bool
	// silenced are further faulty servers, which have stand-ins.
	silenced []*node
	// limit is how long a request may take, retries included.
	limit   time.Duration
	waiting int
}

func (p *prober) avoided() []*node {
	if p.slowDisk {
		return p.silenced
	}
	return append(slices.Clip(p.silenced), p.faulty)
}

// insist repeats a request until it is answered. The client asks elsewhere once its coordinator is dead or faulty.
func (p *prober) insist(what string, request func(*node, then), next func()) {
	answered, attempt := false, 0
	p.waiting++
	var try func()
	try = func() {
		attempt++
		n, mine, failed := p.coordinator(p.avoided()...), attempt, false
		var process *world.Process
		if n != nil {
			process = n.process
			request(n, func(ok bool) {
				failed = !ok
				if ok && !answered && mine == attempt {
					answered = true
					p.waiting--
					next()
				}
			})
		}
		var watch func()
		watch = func() {
			switch {
			case answered:
			case n == nil || failed || process.Dead() || slices.Contains(p.avoided(), n):
				try()
			default:
				p.After(retryAfter, watch)
			}
		}
		p.After(retryAfter, watch)
	}
	try()
	limit := p.limit
	p.After(limit, func() {
		if !answered {
			p.failf(Stuck, "%s was refused for more than %v\n%s", what, limit, p.describeRoutes())
		}
	})
}

func (p *prober) read(k *key, next func()) {
	p.insist(fmt.Sprint("a read of ", k.Key), func(n *node, done then) { p.get(n, k, done) }, next)
}

func (p *prober) put(k *key, next func()) { p.update(k, false, false, next) }

func (p *prober) change(k *key, next func()) {
	p.update(k, p.Chance(p.pDelete), p.Chance(p.pConditional), next)
}

func (p *prober) update(k *key, remove, conditional bool, next func()) {
	p.insist(fmt.Sprint("a write of ", k.Key), func(n *node, done then) { p.write(n, p.newWrite(k, remove, conditional), done) }, next)
}

// everyKey makes one request for each key, and waits for the answers.
func (p *prober) everyKey(request func(*key, func())) {
	for _, k := range p.keys {
		request(k, func() {})
	}
	p.finish()
}

func (p *prober) finish() {
	p.await("the requests", 2*restartLimit, func() bool { return p.waiting == 0 })
}

// outlastOneFault ends every fault of the storm but one. Every key must be served and the last window must settle.
// A lost disk that has not been made good is that one fault, whether or not its server is also out of reach.
func (s *sim) outlastOneFault() {
	p := &prober{sim: s, faulty: s.degraded(), limit: restartLimit}
	if p.faulty == nil {
		p.faulty = s.victim()
	} else if s.Chance(0.5) {
		p.faulty = nil
	}
	s.mendAll()
	if p.faulty != nil {
		p.awaitNoDoubt()
		p.slowDisk = s.disable(p.faulty)
	}
	p.everyKey(p.read)
	// Until a restarted server has been given a window and that has settled, it is a second fault.
	s.await("booting", restartLimit, func() bool {
		return !slices.ContainsFunc(s.nodes, func(n *node) bool { return n != p.faulty && !n.serving() })
	})
	p.everyKey(p.read)
	p.awaitSettled()
	p.limit = refusalLimit
	p.everyKey(p.read)
	if s.Chance(0.5) { // or else the storm's last writes stay, to be checked after the floor has risen
		p.everyKey(p.change)
	}
}

// disable takes a server out until mendAll, and reports whether it has only slowed its disk.
func (s *sim) disable(n *node) (slowDisk bool) {
	if kind := s.IntN(silences + 1); kind < silences {
		s.silence(n, kind)
		return false
	}
	s.slowDown(n, s.Between(200*ms, 4*time.Second))
	return true
}

// silences is how many kinds of fault keep a server from reporting.
const silences = 6

// silence takes a server out until mendAll, by one of those kinds.
func (s *sim) silence(n *node, kind int) {
	switch kind {
	case 0:
		s.kill(n)
	case 1:
		s.cutPower(n)
	case 2:
		s.pause(n.process)
	case 3:
		s.isolate(n.name, true, true)
	case 4:
		s.isolate(n.name, true, false)
	case 5:
		s.isolate(n.name, false, true)
	}
}

// awaitSettled waits until each route has settled the last window that is fixed by now, or a later one,
// and one that its sound owners all count for without a vouch.
func (p *prober) awaitSettled() {
	fixed := p.config.Version
	p.await("settling", settleLimit, func() bool {
		return p.everyRoute(func(r *config.Route) bool {
			settled, next := r.Window(r.Settled), r.Window(r.Settled+1)
			return (next == nil || next.FixedAt > fixed) && !slices.ContainsFunc(settled.Owners[:], func(id config.ServerID) bool {
				return p.node(id) != p.faulty && settled.FixedAt <= p.config.Server(id).Boot
			})
		})
	})
}

func (s *sim) everyRoute(holds func(*config.Route) bool) bool {
	for r := range s.config.Routes() {
		if !holds(r) {
			return false
		}
	}
	return true
}
