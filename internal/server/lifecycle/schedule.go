package lifecycle

import (
	"slices"
	"sort"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/sys/env"
)

// runKeys is how many keys share one time in a schedule. An expiry costs the reading of at most that many here.
const runKeys = 128

// run is the keys from a name up to the next run's. None has anything expire before the calendar's count reaches due.
type run struct {
	from string
	due  time.Duration
}

// schedule says when to look at which of a bucket's keys. It is kept in memory, and holds for one basis.
type schedule struct {
	basis
	// under has that basis, and says which keys are this server's. Others may take them over between two passes, and give them back.
	under *config.Config
	runs  []run // in order, and the first is from ""
}

// basis is what a schedule was worked out from.
type basis struct {
	rules  []config.LifecycleRule
	offset config.Time
	day    time.Duration
	places []place // in each route
}

// place decides which of a route's keys a server is in charge of. See config.InCharge.
type place struct {
	// index is the server's among the settled window's owners, or -1.
	index int
	// borrowers has a bit for each of those that stands in.
	borrowers uint
}

func placeIn(r *config.Route, self config.ServerID) place {
	owners := r.Window(r.Settled).Owners
	p := place{index: slices.Index(owners[:], self)}
	for i, id := range owners {
		if r.Borrows(id) {
			p.borrowers |= 1 << i
		}
	}
	return p
}

func basisOf(cfg *config.Config, b *config.Bucket, self config.ServerID) basis {
	on := basis{rules: b.Lifecycle, offset: b.RulesOffset, day: cfg.Settings.DayLength()}
	for _, ref := range b.Routes {
		on.places = append(on.places, placeIn(cfg.Route(ref.ID), self))
	}
	return on
}

func (b basis) equal(o basis) bool {
	return b.day == o.day && b.offset == o.offset && slices.Equal(b.rules, o.rules) && slices.Equal(b.places, o.places)
}

func newSchedule(on basis) *schedule { return &schedule{basis: on, runs: []run{{}}} }

func (s *schedule) runOf(name string) *run {
	return &s.runs[sort.Search(len(s.runs), func(i int) bool { return s.runs[i].from > name })-1]
}

// hasten has a key looked at by a count.
func (s *schedule) hasten(name string, due time.Duration) {
	r := s.runOf(name)
	r.due = min(r.due, due)
}

// after adds a wait, which may be env.Forever, to a count.
func after(counted, wait time.Duration) time.Duration {
	return counted + min(wait, env.Forever-counted)
}
