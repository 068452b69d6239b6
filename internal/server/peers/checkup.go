package peers

import (
	"cmp"
	"iter"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// The longest rests between two checkups: while something is amiss, while clients are served, and otherwise.
// Each rest is random, or the checkups could keep in step with a CPU quota.
const (
	alertRest = 60 * time.Millisecond
	busyRest  = 130 * time.Millisecond
	idleRest  = 3 * time.Second
)

const (
	// neighbours is how many servers a checkup may ping. The first answer counts: if even that is late, the fault is here.
	neighbours = 3
	// secondOpinionAfter is how long the nearest has to answer before the others are pinged too.
	secondOpinionAfter = lagSlack / 4
	// peersSampled bounds the servers whose lags a checkup compares with its own.
	peersSampled = 64
	// scatter is Knuth's multiplier. Servers often join their zones in turn, so equal steps could meet one zone alone.
	scatter = 2654435761
)

// trial is one measurement of this server's lag.
type trial struct {
	due      time.Duration
	least    time.Duration // the lag from routes that have no quorum in reach
	answered atomic.Int64  // when the first ping was, or zero
}

func (t *trial) lag(now time.Duration) time.Duration {
	return max(t.least, min(cmp.Or(time.Duration(t.answered.Load()), now)-t.due, longestLag))
}

// Aside reports whether this server is cut off or far slower than its peers, so that clients are better off elsewhere.
// It still serves what it can. Asking makes CheckUp look more often.
func (p *Peers) Aside() bool {
	if !p.consulted.Load() && !p.consulted.Swap(true) {
		p.wanted.Notify()
	}
	return p.aside.Load()
}

// CheckUp keeps Aside up to date until stopped reports true.
func (p *Peers) CheckUp(log *slog.Logger, stopped func() bool) {
	var trials []*trial
	var allSlow bool // the peers lag, and this server's last checkup was no worse
	for due := p.Runtime.Elapsed(); !stopped(); {
		p.watch()
		cfg, down := p.Newest.Current(), p.Fleet().Down
		t := p.try(due, cfg, down, allSlow)
		trials = append(trials[max(len(trials)+1-keptLags, 0):], t)

		own, now := make(lags, len(trials)), p.Runtime.Elapsed()
		for i, t := range trials {
			own[i] = t.lag(now)
		}
		p.lag.Store(uint32(wire.LagOf(own.told())))
		limit := lagSlack
		if slices.Max(own) >= secondOpinionAfter { // or else no limit would change anything
			limit = lagLimit(lagsOf(p.sample(cfg, down), own.told(), p.HearsController()))
		}
		aside := stepsAside(p.aside.Load(), own, limit)
		switch was := p.aside.Swap(aside); {
		case aside && !was:
			log.Warn("not ready, since this server is cut off or far slower than its peers", "lag", own.told())
		case was && !aside:
			log.Info("this server keeps up with its peers again")
		}
		lagging := t.lag(now) >= lagSlack
		// If the peers are slow too, more checkups and more pings would only feed the overload.
		allSlow = !aside && limit > 2*lagSlack && own.worst(1) <= limit
		due = p.rest(aside || lagging && limit <= 2*lagSlack, slices.Max(own) < lagSlack)
	}
}

// try pings the neighbours, and waits a little for the first answer. A later one still counts.
// It needs no ping if a query has just been answered quickly.
func (p *Peers) try(due time.Duration, cfg *config.Config, down []config.ServerID, allSlow bool) *trial {
	silent, near := p.silent(cfg, down), p.neighbours(cfg, down)
	t := &trial{due: due, least: routeLag(cfg, slices.Concat(down, mayBeDead(silent, p.HearsController())), silent)}
	if routeLag(cfg, down, silent) > 0 {
		p.askAboutSilent(near, silent)
	}
	if len(near) == 0 {
		t.answered.Store(int64(due)) // there is nobody to make way for
	}
	if took, recent := p.lastQuery(); recent && took < secondOpinionAfter && t.least == 0 {
		t.answered.CompareAndSwap(0, int64(p.Runtime.Elapsed()+took))
		return t
	}
	var answered env.Latch
	for i, s := range near {
		if i == 1 && (allSlow || answered.Wait(p.Runtime, secondOpinionAfter)) {
			break
		}
		p.Send(s.ID, wire.Request{Ping: &wire.Ping{}}, pingTimeout, func(_ *wire.Reply, err error) {
			if err == nil && t.answered.CompareAndSwap(0, int64(p.Runtime.Elapsed())) {
				answered.Open()
			}
		})
	}
	answered.Wait(p.Runtime, lagSlack)
	return t
}

// lastQuery returns how long another server took over the last query that was answered, and whether that has only just ended.
func (p *Peers) lastQuery() (took time.Duration, recent bool) {
	now := p.Runtime.Elapsed()
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.queryTook, p.queryEnded != 0 && now-p.queryEnded <= lagSlack
}

// rest sleeps until the next checkup, and returns when that was due. A server idles only once all its lags are
// good, or its next client would have it judged by old ones.
func (p *Peers) rest(alert, mayIdle bool) (due time.Duration) {
	longest := alertRest
	if !alert {
		longest = busyRest
		if mayIdle && !p.consulted.Swap(false) && p.wanted.Wait(idleRest) {
			return p.Runtime.Elapsed()
		}
	}
	rest := env.Jitter(p.Runtime, longest)
	due = p.Runtime.Elapsed() + rest
	env.Sleep(p.Runtime, rest)
	return due
}

// sightings yields one in step of the servers after this one, by id and round again, unless they are down or leaving.
// Only the first few may be unknown here, since a new server may have called nobody yet.
func (p *Peers) sightings(cfg *config.Config, down []config.ServerID, step int) iter.Seq[sighting] {
	return func(yield func(sighting) bool) {
		p.mu.Lock()
		defer p.mu.Unlock()
		for i, seen := 0, 0; i*step+step < cfg.ServerCount(); i++ {
			ahead := i*step + int(uint32(i)*scatter>>16)%step
			s := cfg.Server(config.ServerID((int(p.Self)+ahead)%cfg.ServerCount() + 1))
			k := p.known[s.ID]
			if s.Leaves != 0 || k == nil && seen >= neighbours || slices.Contains(down, s.ID) {
				continue
			}
			seen++
			if !yield(sightingOf(s, k)) {
				return
			}
		}
	}
}

func sightingOf(s *config.Server, k *peer) sighting {
	if k == nil {
		return sighting{Server: s}
	}
	return sighting{s, k.silence, k.lag.Duration(), k.answersOthers}
}

// sample returns up to peersSampled of the others, from all over the fleet.
func (p *Peers) sample(cfg *config.Config, down []config.ServerID) []sighting {
	return slices.Collect(p.sightings(cfg, down, (cfg.ServerCount()+peersSampled-1)/peersSampled))
}

// silent returns those of the others that are not counted on.
func (p *Peers) silent(cfg *config.Config, down []config.ServerID) (silent []sighting) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for s, k := range p.debtors(cfg) {
		if k.silence >= silentAfter && s.Leaves == 0 && !slices.Contains(down, s.ID) {
			silent = append(silent, sightingOf(s, k))
		}
	}
	return silent
}

// neighbours looks no further once it has enough that none could be nearer.
func (p *Peers) neighbours(cfg *config.Config, down []config.ServerID) []sighting {
	var others []sighting
	self, best := cfg.Server(p.Self), 0
	for s := range p.sightings(cfg, down, 1) {
		others = append(others, s)
		if s.silence == 0 && s.Zone == self.Zone {
			best++
		}
		if best == neighbours {
			break
		}
	}
	return nearest(self, others)
}

// nearest returns the neighbours of a server: those that answer, in its zone if it can, and then the next by id.
// So a zone that lies far from the others does not pass for slow.
func nearest(self *config.Server, others []sighting) []sighting {
	foreign := func(s sighting) int {
		if s.Zone == self.Zone {
			return 0
		}
		return 1
	}
	nearer := func(a, b sighting) int {
		return cmp.Or(cmp.Compare(a.silence, b.silence), foreign(a)-foreign(b), cmp.Compare(a.ID-self.ID, b.ID-self.ID))
	}
	best := make([]sighting, 0, neighbours+1)
	for _, s := range others {
		if i, _ := slices.BinarySearchFunc(best, s, nearer); i < neighbours {
			best = slices.Insert(best, i, s)
			best = best[:min(len(best), neighbours)]
		}
	}
	return best
}
