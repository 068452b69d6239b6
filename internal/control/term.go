package control

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

const (
	// tick is the longest wait between rounds. Progress does not cut it short, so a storm's reports share few deltas.
	tick = 50 * time.Millisecond
	// rivalPoll is how often a controller that writes nothing looks whether another one has.
	rivalPoll = 250 * time.Millisecond
	// maintainEvery is how often it looks for servers to replace and routes to split.
	maintainEvery = 500 * time.Millisecond
)

type routeSet map[config.RouteID]struct{}

// term is one member's time as the controller. Handlers use id, requests, progress, loads, holdings, time, health
// and noSuccessor. All else belongs to the member's task.
type term struct {
	member      *Member
	id          uint64
	requests    *queue
	progress    *progress
	loads       *loads
	holdings    *holdings
	time        *timekeeper
	health      atomic.Pointer[place.Healths]    // as of the last round
	advice      atomic.Pointer[wire.ReportReply] // likewise
	noSuccessor atomic.Int64                     // how many groups have a slot that no server can take

	began, polled, maintained time.Duration
	config                    *config.Config
	settings                  config.Settings // that the timers were drawn up under
	servers                   []serverState   // indexed by id
	routes                    map[config.RouteID]routeState
	pending                   map[config.PlanID]int // planned windows
	splits                    []config.PlanID       // the plans whose split is still to come
	copysets                  *place.Copysets       // nil until needed, and again when the servers change
	renewals                  pacer
	driver                    driverState // of the redeploy

	// A route is reviewed when it is dirty: it has changed, or a server of its has, or there is news, or a time has come.
	dirty     routeSet
	byClock   *timers[config.Time]
	byElapsed *timers[time.Duration]

	dirtyGroups                      groupSet              // those with reports that have yet to be reviewed
	triples                          map[config.Owners]int // how many routes each sorted triple will own once every plan has run
	groupsMaintained, serversChanged time.Duration
	recentEra, ancientEra            eraDelay
}

type serverState struct {
	boot      config.Version
	seen      time.Duration // when this term first saw that boot
	heard     bool          // it registered in this term, which is as good as a report
	health    place.Health
	downSince time.Duration
	routes    routeSet      // those that name it in any window, fixed or planned
	load      int           // how many routes it will own once every plan has run
	isMember  bool          // of any group, as of when the groups were last maintained
	hadRoom   time.Duration // when it was last seen to have room for pieces
}

type routeState struct {
	last      record.WindowNum
	seen      time.Duration // when this term first saw that window
	unsettled time.Duration // since when it has waited for a window to settle
	turn      time.Duration // when it may be renewed, once that is due; 0 until then
}

func newTerm(m *Member) *term {
	c := m.Config()
	t := &term{
		member: m, id: m.rt.Uint64() | 1, config: &config.Config{}, settings: c.Settings,
		requests:    &queue{rt: m.rt, wake: m.wake},
		progress:    &progress{windows: map[config.RouteID][]windowProgress{}, news: routeSet{}},
		loads:       &loads{readings: map[config.RouteID][]reading{}, outgrown: map[config.RouteID]time.Duration{}},
		holdings:    &holdings{byGroup: map[record.GroupID][]holding{}, news: groupSet{}},
		dirtyGroups: groupSet{}, triples: map[config.Owners]int{},
		time:    newTimekeeper(m.rt),
		servers: make([]serverState, 1), routes: map[config.RouteID]routeState{}, pending: map[config.PlanID]int{},
		dirty: routeSet{}, byClock: newTimers[config.Time](), byElapsed: newTimers[time.Duration](),
	}
	var all []config.RouteID
	for r := range c.Routes() {
		all = append(all, r.ID)
	}
	t.observe(c, all)
	t.began = m.rt.Elapsed() // reports are refused until now, so that time is no silence
	t.checkHealth()
	return t
}

// current reports whether what the term has derived still holds. After a snapshot, or a rival's change of the
// settings, a new term derives it afresh.
func (t *term) current() bool {
	return t.config == t.member.Config() && t.config.Settings == t.settings
}

// observe brings the term up to the config that follows its own.
func (t *term) observe(next *config.Config, changed []config.RouteID) {
	if next.Version != t.config.Version+1 && t.config.Version != 0 {
		return
	}
	now := t.member.rt.Elapsed()
	for s := range next.Servers() {
		if int(s.ID) == len(t.servers) {
			t.servers = append(t.servers, serverState{routes: routeSet{}})
		}
		old := t.config.Server(s.ID)
		if old == nil || old.Zone != s.Zone || old.Address != s.Address || old.Weight != s.Weight || old.Leaves != s.Leaves {
			t.copysets, t.serversChanged = nil, now
		}
		if state := &t.servers[s.ID]; state.boot != s.Boot {
			// Giving up on a server changes its boot too, but not its log.
			state.boot, state.seen, state.heard = s.Boot, now, t.config.Version != 0 && (old == nil || old.Log != s.Log)
			maps.Copy(t.dirty, state.routes)
		}
	}
	for _, id := range changed {
		t.observeRoute(id, next, now)
	}
	t.splits = t.splits[:0]
	for p := range next.Plans() {
		if p.Bucket != 0 {
			t.splits = append(t.splits, p.ID)
		}
	}
	t.config = next
}

func (t *term) observeRoute(id config.RouteID, next *config.Config, now time.Duration) {
	t.dirty[id] = struct{}{}
	old, r := t.config.Route(id), next.Route(id)
	if old != nil {
		t.index(old, -1)
	}
	if r == nil {
		delete(t.routes, id)
		t.byClock.remove(id)
		t.byElapsed.remove(id)
		if old != nil {
			t.loads.forget(id, next.RoutesIn(old.Span))
		}
		return
	}
	t.index(r, +1)
	state := t.routes[id]
	if state.last != r.Last().Num {
		state.last, state.seen, state.turn = r.Last().Num, now, 0
	}
	if old == nil || old.Settled != r.Settled || old.Settled == old.Last().Num {
		state.unsettled = now
	}
	t.routes[id] = state
}

// index adds a route to the counts and sets, or with a sign of -1 takes it out.
func (t *term) index(r *config.Route, sign int) {
	involve := func(owners config.Owners) {
		for _, id := range owners {
			if sign > 0 {
				t.servers[id].routes[r.ID] = struct{}{}
			} else {
				delete(t.servers[id].routes, r.ID)
			}
		}
	}
	for _, w := range r.Windows {
		involve(w.Owners)
	}
	for _, p := range r.Planned {
		involve(p.Owners)
		t.pending[p.Plan] += sign
		if t.pending[p.Plan] == 0 {
			delete(t.pending, p.Plan)
		}
	}
	owners := place.Sorted(ownersAt(r, endOfTime))
	for _, id := range owners {
		t.servers[id].load += sign
	}
	t.triples[owners] += sign
	if t.triples[owners] == 0 {
		delete(t.triples, owners)
	}
}

// checkHealth judges every server, and marks the routes of those whose health has changed.
func (t *term) checkHealth() {
	now := t.member.rt.Elapsed()
	all := make(place.Healths, len(t.servers))
	for s := range t.config.Servers() {
		state := &t.servers[s.ID]
		switch b, reported := t.member.heartbeats.last(s); {
		case reported && now-b.at < silence, state.heard && now-state.seen < silence:
			all[s.ID] = place.Up
		case now-t.began >= silence:
			all[s.ID] = place.Down
		}
		if all[s.ID] == state.health {
			continue
		}
		if all[s.ID] == place.Down {
			state.downSince = now
			t.member.opts.Log.Warn("a server is down", "server", s.Name)
		} else if state.health == place.Down {
			t.member.opts.Log.Info("a server is up again", "server", s.Name)
		}
		state.health = all[s.ID]
		maps.Copy(t.dirty, state.routes)
	}
	t.health.Store(&all)
	t.advice.Store(t.advise(all))
}

// round drafts one delta from the waiting requests and the dirty routes, writes it, and answers.
func (t *term) round() {
	m := t.member
	if now := m.rt.Elapsed(); now-t.polled >= rivalPoll {
		t.polled = now
		if _, err := m.follow(0); err != nil {
			m.note(err)
		}
		if !t.current() {
			return
		}
	}
	t.checkHealth()
	d := t.newDraft()
	decided, deferred := d.decide(t.requests.take())
	t.requests.putBack(deferred)
	d.maintain()
	d.maintainGroups()
	d.reviewGroups()
	reviewed := d.reviewDirty()
	d.closeEras()

	err := d.commit(len(decided) > 0)
	if err != nil {
		m.note(err)
		for _, id := range reviewed {
			t.dirty[id] = struct{}{}
		}
		t.polled = m.rt.Elapsed() - rivalPoll
	}
	for _, r := range decided {
		if err != nil {
			// The sender asks again. Every request is harmless to repeat, so it does not matter what was written.
			r.reply = notLeader()
		} else if r.reply.Version == 0 {
			r.reply.Version = t.config.Version
		}
		r.answer(r.reply)
	}
	if len(deferred) > 0 && t.config != d.config {
		m.wake.Notify()
	}
}

// sorted returns the set's routes in order.
func (s routeSet) sorted() []config.RouteID { return slices.Sorted(maps.Keys(s)) }
