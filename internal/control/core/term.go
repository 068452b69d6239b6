// Package core has what all of the controller's decisions share: the servers' health and reports, the cluster's time,
// and the draft of the next change to the config.
package core

import (
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/sys/env"
)

const (
	// Tick is the longest wait between rounds. Progress does not cut it short, so a storm's reports share few deltas.
	Tick = 50 * time.Millisecond
	// FixAhead is how long before its start a window is fixed: the clocks' skew, plus time for everyone to hear of it.
	FixAhead = 3 * time.Second
	// MeasuredAfter is how old a term is when every server that is up has reported all its loads.
	MeasuredAfter = 2500 * time.Millisecond
	// MaintainEvery is how often the controller looks for servers to replace and routes to split.
	MaintainEvery = 500 * time.Millisecond
)

// RouteSet is a set of routes.
type RouteSet map[config.RouteID]struct{}

// Term is what one controller knows of the servers, from the time that it took over.
// Any task may use ID, Began, Heartbeats, Time, Health, Frozen and the roll calls.
// All else belongs to the controller's task.
type Term struct {
	Rt         env.Runtime
	log        *slog.Logger
	ID         uint64
	Began      time.Duration
	Heartbeats *Heartbeats
	Time       *timekeeper
	Health     atomic.Pointer[place.Healths] // as of the last round
	Frozen     atomic.Pointer[string]        // why the config cannot change; nil while it can
	unreached  atomic.Pointer[[]config.ServerID]
	missed     atomic.Pointer[[]config.ServerID]
	rolls      rollCalls
	// replacedAt is when a server last booted at another address, as a time.Duration, or 0.
	replacedAt atomic.Int64

	Config   *config.Config
	Servers  []serverState         // indexed by id
	Pending  map[config.PlanID]int // planned windows
	Triples  map[config.Owners]int // how many routes each sorted triple will own once every plan has run
	crews    map[crew]int          // how many routes each has now
	copysets *place.Copysets       // nil until needed, and again when the servers change
	Driver   DriverState           // of the redeploy
	// ServersChanged is when a server last joined, moved, or changed its weight or its time to leave.
	ServersChanged time.Duration
	// Dirty has the routes that must be reviewed: they have changed, or a server of theirs has, or there is news, or a time has come.
	Dirty RouteSet
	// deafAt is when half of the servers or more were last unheard.
	deafAt time.Duration
}

type serverState struct {
	boot       config.Version
	Seen       time.Duration // when this term first saw that boot
	heard      bool          // it registered in this term, which is as good as a report
	health     place.Health
	DownSince  time.Duration
	inOutageAt time.Duration  // when an outage last explained that it is down
	restoredAt time.Duration  // when it last asked to boot with records from before the cluster was encrypted
	vacancyAt  config.Version // the config by which it was last found vacant, or not
	reachedAt  time.Duration  // when its peers were last not found to miss it
	presence   Presence
	flaps      flaps
	loop       crashLoop
	homes      int           // how many routes it owns now, lent or not
	Lent       int           // in how many routes another stands in for it
	Borrowed   int           // in how many it stands in for another
	Routes     RouteSet      // those that name it in any window, fixed or planned
	Load       int           // how many routes it will own once every plan has run
	IsMember   bool          // of any group, as of when the groups were last maintained
	HadRoom    time.Duration // when it was last seen to have room for pieces
}

// NewTerm returns a term that has yet to observe its first config.
func NewTerm(rt env.Runtime, log *slog.Logger, beats *Heartbeats) *Term {
	return &Term{
		Rt: rt, log: log, ID: rt.Uint64() | 1, Heartbeats: beats, Time: newTimekeeper(rt), Config: &config.Config{},
		Servers: make([]serverState, 1), Pending: map[config.PlanID]int{}, Triples: map[config.Owners]int{}, Dirty: RouteSet{},
		crews: map[crew]int{}, rolls: rollCalls{returned: map[config.ServerID]RollCall{}, vacated: map[config.ServerID]RollCall{}},
	}
}

// Measured reports whether every server that is up has had the time to report all its loads in this term.
func (t *Term) Measured() bool { return t.Rt.Elapsed()-t.Began >= MeasuredAfter }

// Observe brings the term up to the config that follows its own.
func (t *Term) Observe(next *config.Config, changed []config.RouteID) {
	now := t.Rt.Elapsed()
	for s := range next.Servers() {
		if int(s.ID) == len(t.Servers) {
			t.Servers = append(t.Servers, serverState{Routes: RouteSet{}})
		}
		old := t.Config.Server(s.ID)
		if old == nil || old.Zone != s.Zone || old.Address != s.Address || old.Weight != s.Weight || old.Leaves != s.Leaves {
			t.copysets, t.ServersChanged = nil, now
		}
		if old != nil && old.Address != s.Address || t.Config.Version == 0 && s.HasFormer {
			t.replacedAt.Store(int64(max(now, 1)))
		}
		if state := &t.Servers[s.ID]; state.boot != s.Boot {
			// Giving up on a server changes its boot too, but not its log.
			state.boot, state.Seen, state.heard = s.Boot, now, t.Config.Version != 0 && (old == nil || old.Log != s.Log)
			if state.heard {
				state.loop.noteBoot(now)
			}
			maps.Copy(t.Dirty, state.Routes)
		}
	}
	for _, id := range changed {
		t.Dirty[id] = struct{}{}
		if old := t.Config.Route(id); old != nil {
			t.index(old, -1)
		}
		if r := next.Route(id); r != nil {
			t.index(r, +1)
		}
	}
	t.Config = next
}

// index adds a route to the counts and sets, or with a sign of -1 takes it out.
func (t *Term) index(r *config.Route, sign int) {
	involve := func(owners config.Owners) {
		for _, id := range owners {
			if sign > 0 {
				t.Servers[id].Routes[r.ID] = struct{}{}
			} else {
				delete(t.Servers[id].Routes, r.ID)
			}
		}
	}
	for _, w := range r.Windows {
		involve(w.Owners)
	}
	for _, p := range r.Planned {
		involve(p.Owners)
		t.Pending[p.Plan] += sign
		if t.Pending[p.Plan] == 0 {
			delete(t.Pending, p.Plan)
		}
	}
	for _, id := range r.Lenders() {
		t.Servers[id].Lent += sign
	}
	for _, id := range r.StandIns() {
		t.Servers[id].Borrowed += sign
	}
	t.indexCrew(r, sign)
	owners := place.Sorted(OwnersAt(r, EndOfTime))
	for _, id := range owners {
		t.Servers[id].Load += sign
	}
	t.Triples[owners] += sign
	if t.Triples[owners] == 0 {
		delete(t.Triples, owners)
	}
}

// CheckHealth judges every server, and marks the routes of those whose health has changed.
// It reports whether a server has gone down.
func (t *Term) CheckHealth() (wentDown bool) {
	now, patience := t.Rt.Elapsed(), t.Heartbeats.patience()
	all := make(place.Healths, len(t.Servers))
	for s := range t.Config.Servers() {
		state := &t.Servers[s.ID]
		b, reported := t.Heartbeats.Last(s)
		reporting := reported && (now-b.at < Silence || state.health == place.Up && now-b.at < patience)
		if reporting {
			state.loop.noteUp(b.at)
		}
		switch {
		case state.loop.isHopeless(t.Config, s):
			all[s.ID], state.DownSince = place.Down, state.loop.first
		case reporting, state.heard && now-state.Seen < Silence:
			all[s.ID] = place.Up
		case now-t.Began >= Silence:
			all[s.ID] = place.Down
		}
		t.callVacated(s, all[s.ID])
		if all[s.ID] == state.health {
			continue
		}
		if all[s.ID] == place.Down {
			state.DownSince, wentDown = now, true
			t.log.Warn("a server is down", "server", s.Name)
		} else if state.health == place.Down {
			t.log.Info("a server is up again", "server", s.Name)
			t.callReturned(s.ID)
			state.flaps.noteUp(now)
		}
		state.health = all[s.ID]
		maps.Copy(t.Dirty, state.Routes)
	}
	t.checkPresence(all, now)
	t.Health.Store(&all)
	return wentDown
}

// Sorted returns the set's routes in order.
func (s RouteSet) Sorted() []config.RouteID { return slices.Sorted(maps.Keys(s)) }
