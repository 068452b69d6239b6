package handover

import (
	"math"
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// stage is what a duty is after, besides keeping up with its sources.
type stage uint8

const (
	following stage = iota // pre-copy and repair
	pulling
	finishing
)

// duty is what this server must do for one route under one window. When any of its terms change, a new duty replaces
// it, and answers to the old one are discarded: they were asked for under other assumptions.
type duty struct {
	terms
	// windows are those from which two owners must be heard, as they were known before anyone was asked.
	windows []config.Window
	sources []config.ServerID
	owners  config.Owners // of its window
	loan    bool          // whether that window is one

	opened record.WindowNum // the latest window that a source has said is open
	heard  []config.Voter   // the sources that have been read to the end
	merged record.Seq       // where our own log stood once a finishing duty had heard both other owners
	ended  bool
	// turn orders the pulls. It is last until the route's fence has risen.
	turn uint64
}

// onlyTracks reports whether this server reads a source for the cursor alone, and must take nothing from it.
// A planned owner may hold a record of an earlier window that never won. If an owner merged that after its pull,
// the others might already have finished without it, and the floor would rise on owners that disagree (rule 7).
// Nobody finishes a loan, so its owners take such a record. No floor would drop it, and their cursors could never pass it.
func (d *duty) onlyTracks(self, source config.ServerID) bool {
	return d.stage != pulling && !d.loan && d.owners.Has(self) && !d.owners.Has(source)
}

type terms struct {
	stage   stage
	under   wire.Under
	settled record.WindowNum // only while pulling
}

// assign works out a route's duty. The caller holds the lock.
func (h *Handover) assign(id config.RouteID) {
	cfg := h.Feed.Current()
	standing := h.Owner.Standing(id) // this also applies a floor that has risen
	old, _ := h.duties.Get(id)
	r := cfg.Route(id)
	if r == nil {
		h.replace(id, old, nil)
		return
	}
	opened := standing.Fence
	if old != nil {
		opened = max(opened, old.opened)
	}
	w := r.Current(h.Peers.Now(), opened)
	h.Peers.Opened(w)
	d := &duty{
		terms:  terms{under: wire.NewUnder(r, w)},
		opened: w.Num, owners: w.Owners, loan: w.Loan, sources: h.partners(r, w), turn: math.MaxUint64,
	}
	if len(d.sources) == 0 {
		h.replace(id, old, nil)
		return
	}
	if next := r.Window(w.Num + 1); next != nil {
		h.starts.Set(start{next.Start, id})
	}
	if h.sitsOut(r, w) {
		h.replace(id, old, nil)
		return
	}
	// A route's first window has nothing to pull, unless this server has restarted since.
	pulled := standing.Pulled == w.Num || w.Num == 1 && w.FixedAt > h.Peers.Boot
	switch counts := w.Counts(h.self, cfg.Since(r, h.self)); {
	case counts && !pulled:
		d.stage, d.settled, d.windows = pulling, r.Settled, r.Consulted(w.Num)
		d.sources = h.without(config.OwnersOf(d.windows))
	case counts && r.AllPulled == w.Num && w.Num > max(standing.Finished, r.Floor()):
		d.stage, d.windows = finishing, []config.Window{*w}
	}
	if old == nil || old.terms != d.terms || !slices.Equal(old.sources, d.sources) {
		h.replace(id, old, d)
	} else if old.stage == pulling {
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

// onlyStandsIn reports whether a server's part in the windows is to be the one borrower of loans. Whatever it
// acknowledges is on one of the other two owners as well, so its log, which holds the whole route, need not be read.
func onlyStandsIn(r *config.Route, windows []config.Window, id config.ServerID) bool {
	lenders := r.Windows[0].Owners
	for _, w := range r.Windows {
		if !w.Loan {
			lenders = w.Owners
		}
	}
	return !lenders.Has(id) && !slices.ContainsFunc(windows, func(w config.Window) bool {
		return w.Owners.Has(id) && (!w.Loan || slices.ContainsFunc(w.Owners[:], func(other config.ServerID) bool {
			return other != id && !lenders.Has(other)
		}))
	})
}

func (h *Handover) without(ids []config.ServerID) []config.ServerID {
	return slices.DeleteFunc(ids, func(id config.ServerID) bool { return id == h.self })
}

// replace swaps a route's duty. Either may be nil. The caller holds the lock.
func (h *Handover) replace(id config.RouteID, old, d *duty) {
	if old != nil {
		old.ended = true
		h.duties.Delete(id)
		h.fetching.Delete(id)
		for _, server := range old.sources {
			h.source(server).links.Delete(id)
		}
	}
	if d != nil {
		h.duties.Set(id, d)
		for _, server := range d.sources {
			s := h.source(server)
			s.links.Set(id, &link{duty: d, due: h.firstDue(d, s)})
			if d.stage == pulling {
				s.pullWaits.Store(true)
			}
			s.wake.Notify()
		}
	}
}

// hear notes that a source has been read to the end of its log, and reports whether the duty needs no more from it.
// The caller holds the lock.
func (h *Handover) hear(d *duty, voter config.Voter) bool {
	if d.stage == following || d.merged != 0 {
		return true
	}
	d.heard = append(slices.DeleteFunc(d.heard, func(v config.Voter) bool { return v.Server == voter.Server }), voter)
	switch d.stage {
	case pulling:
		h.tryToEnd(d)
	case finishing:
		if d.windows[0].Votes(d.heard) == len(d.windows[0].Owners)-1 {
			d.merged = h.Store.Head().Seq
			h.fetching.Set(d.under.Route, d)
			h.finisher.Notify()
		}
	}
	// A source that does not count for one of its windows may yet be vouched for.
	return !slices.ContainsFunc(d.windows, func(w config.Window) bool {
		return w.Owners.Has(voter.Server) && !w.Counts(voter.Server, voter.Since)
	})
}

// tryToEnd ends a pull that has read two owners of every window. This server is one of them if it counts:
// its own fence was synced before it asked anyone. The caller holds the lock.
func (h *Handover) tryToEnd(d *duty) {
	cfg := h.Feed.Current()
	r := cfg.Route(d.under.Route)
	if r == nil || d.ended {
		return
	}
	if config.Covered(d.windows, append(slices.Clip(d.heard), config.Voter{Server: h.self, Since: cfg.Since(r, h.self)})) {
		h.Owner.Pulled(d.under)
		h.replace(r.ID, d, nil)
		h.Changed.Add(r.ID)
	}
}
