package handover

import (
	"math"
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// assignment is what this server must do for one route under one window. When any of its terms change, a new assignment replaces
// it, and answers to the old one are discarded: they were asked for under other assumptions.
type assignment struct {
	terms
	bucket record.BucketID
	// windows are those from which two owners must be heard, as they were known before anyone was asked.
	windows []config.Window
	sources []config.ServerID
	owners  config.Owners // of its window
	loan    bool          // whether that window is one

	state  state            // only advance changes it
	opened record.WindowNum // the latest window that a source has said is open
	heard  []config.Voter   // the sources that have been read to the end
	merged record.Seq       // where our own log stood when merging ended
	// turn orders the pulls. It is last until the route's fence has risen.
	turn  uint64
	level level
}

// onlyTracks reports whether this server reads a source for the cursor alone, and must take nothing from it.
// A planned owner may hold a record of an earlier window that never won. If an owner merged that after its pull,
// the others might already have finished without it, and the floor would rise on owners that disagree (rule 7).
// Nobody finishes a loan, so its owners take such a record. No floor would drop it, and their cursors could never pass it.
func (a *assignment) onlyTracks(self, source config.ServerID) bool {
	return a.first != pulling && !a.loan && a.owners.Has(self) && !a.owners.Has(source)
}

// terms are the part of an assignment that never changes.
type terms struct {
	first   state
	under   wire.Under
	settled record.WindowNum // only while pulling
}

// assign works out a route's assignment. The caller holds the lock.
func (h *Handover) assign(id config.RouteID) {
	cfg := h.Feed.Current()
	milestones := h.Owner.ApplyConfig(id)
	old, _ := h.assignments.Get(id)
	r := cfg.Route(id)
	if r == nil {
		h.replace(id, old, nil)
		return
	}
	opened := milestones.Fence
	if old != nil {
		opened = max(opened, old.opened)
	}
	w := r.Current(h.Peers.Now(), opened)
	h.Peers.Opened(w)
	a := &assignment{
		terms: terms{under: wire.NewUnder(r, w)}, bucket: r.Span.Bucket,
		opened: w.Num, owners: w.Owners, loan: w.Loan, sources: h.partners(r, w), turn: math.MaxUint64,
	}
	if len(a.sources) == 0 {
		h.replace(id, old, nil)
		return
	}
	if next := r.Window(w.Num + 1); next != nil {
		h.starts.Set(start{next.Start, id})
	}
	if sitsOut(r, w, h.self, h.Peers.Boot, h.Peers.Now()) {
		h.replace(id, old, nil)
		return
	}
	a.first = firstState(r, w, milestones, w.Counts(h.self, cfg.Since(r, h.self)), h.Peers.Boot)
	a.state = a.first
	switch a.first {
	case pulling:
		a.settled, a.windows = r.Settled, r.Consulted(w.Num)
		a.sources = h.without(config.OwnersOf(a.windows))
	case merging:
		a.windows = []config.Window{*w}
	}
	if old == nil || old.terms != a.terms || !slices.Equal(old.sources, a.sources) {
		h.replace(id, old, a)
	} else if old.state == pulling {
		h.tryToEnd(old) // this server may have been vouched for
	}
}

// partners returns the servers whose logs this one follows for a route: the owners of the open window, and those of
// the windows to come as far as its own last one. Following fellow planned owners gives it cursors in their logs,
// so that no pull has to read a route whole. It returns none if this server has no part in any of those windows.
func (h *Handover) partners(r *config.Route, open *config.Window) []config.ServerID {
	ahead := windowsFrom(r, open)
	for len(ahead) > 0 && !ahead[len(ahead)-1].Owners.Has(h.self) {
		ahead = ahead[:len(ahead)-1]
	}
	return slices.DeleteFunc(h.without(config.OwnersOf(ahead)), func(id config.ServerID) bool { return onlyStandsIn(r, ahead, id) })
}

// windowsFrom returns the open window and all that are to come, planned ones included.
func windowsFrom(r *config.Route, open *config.Window) []config.Window {
	ahead := slices.Clone(r.Windows[open.Num-r.Floor():])
	for _, p := range r.Planned {
		ahead = append(ahead, config.Window{Start: p.Start, Owners: p.Owners, Loan: p.Loan})
	}
	return ahead
}

func (h *Handover) without(ids []config.ServerID) []config.ServerID {
	return slices.DeleteFunc(ids, func(id config.ServerID) bool { return id == h.self })
}

// replace swaps a route's assignment. Either may be nil. The caller holds the lock.
func (h *Handover) replace(id config.RouteID, old, a *assignment) {
	if old != nil {
		h.advance(old, replaced)
	}
	if a != nil {
		a.level.at = h.Runtime.Elapsed()
		if old != nil {
			a.level = old.level
		}
		h.assignments.Set(id, a)
		for _, server := range a.sources {
			s, l := h.source(server), &link{assignment: a, bucket: a.bucket}
			s.links.Set(id, l)
			s.begin(l, h.firstDue(a, s))
		}
	}
}

// hear notes that a source has been read to the end of its log, and reports whether the assignment needs no more from it.
// The caller holds the lock.
func (h *Handover) hear(a *assignment, voter config.Voter) bool {
	if a.state != pulling && a.state != merging {
		return true
	}
	a.heard = append(slices.DeleteFunc(a.heard, func(v config.Voter) bool { return v.Server == voter.Server }), voter)
	if a.state == pulling {
		h.tryToEnd(a)
	} else if a.windows[0].Votes(a.heard) == len(a.windows[0].Owners)-1 {
		h.advance(a, heardEnough)
	}
	// A source that does not count for one of its windows may yet be vouched for.
	return !slices.ContainsFunc(a.windows, func(w config.Window) bool {
		return w.Owners.Has(voter.Server) && !w.Counts(voter.Server, voter.Since)
	})
}

// tryToEnd ends a pull that has read enough owners of every window. This server may be one of them:
// its own fence was synced before it asked anyone. The caller holds the lock.
func (h *Handover) tryToEnd(a *assignment) {
	cfg := h.Feed.Current()
	r := cfg.Route(a.under.Route)
	if r == nil {
		return
	}
	if cfg.Pulls(a.windows, append(slices.Clip(a.heard), config.Voter{Server: h.self, Since: cfg.Since(r, h.self)})) {
		h.advance(a, heardEnough)
	}
}
