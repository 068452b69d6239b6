package sim

import (
	"fmt"
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/records"
)

func (s *sim) watchInvariants() {
	s.After(invariantsEvery, s.watchInvariants)
	if s.changed {
		s.checkInvariants()
	}
}

// checkInvariants finds a loss when it happens, whether or not a client ever picks the quorum that would show it.
func (s *sim) checkInvariants() {
	s.changed = false
	for _, k := range s.keys {
		s.checkKey(k)
	}
}

// holding is what one owner, or planned owner, would show for a key.
type holding struct {
	*node
	record.Record
	known  bool // its disk can be read
	copies copies
}

// checkKey tries every quorum that a read under the latest config could use, with each server destroyed in turn,
// or with none while an earlier loss has not been made good.
func (s *sim) checkKey(name *key) {
	k := record.Key{Bucket: s.bucketID(name), Name: name.Name}
	r := s.config.RouteOf(k)
	if r == nil {
		return
	}
	held := s.holdings(k, r)
	whole := s.degraded() == nil && !s.salvaged && s.overdrawn == nil
	s.checkQuorums(k, r, held, nil, whole)
	s.checkFloor(k, r, held)
	s.checkRows(name, k, r)
	if whole {
		for _, n := range s.nodes {
			s.checkQuorums(k, r, held, n, false)
		}
	}
}

func (s *sim) holdings(k record.Key, r *config.Route) []holding {
	owners, f := config.OwnersOf(append(plannedWindows(r), r.Windows...)), s.fact(k)
	held := make([]holding, len(owners))
	for i, id := range owners {
		h := &held[i]
		h.node = s.node(id)
		st := s.reliable(h.node)
		h.known = st != nil
		if h.known {
			h.Record = s.recordOf(st, k)
		}
		if h.leftover(k, r) {
			h.Record = record.Record{}
		}
		if !h.IsKept() && h.Stamp < r.Floor() {
			f.forgettable = f.forgettable.Max(h.Ballot)
		}
	}
	for i := range held {
		h := &held[i]
		if j := slices.IndexFunc(held[:i], func(o holding) bool { return o.Ballot == h.Ballot }); j >= 0 {
			h.copies = held[j].copies
		} else if h.Live {
			h.copies = s.copiesOf(k, &h.Record)
		}
	}
	return held
}

// reliable is view, but nil for a server that may be stopped at any moment.
func (s *sim) reliable(n *node) *records.Store {
	if s.clearedToStop(n) {
		return nil
	}
	return s.view(n)
}

func plannedWindows(r *config.Route) (windows []config.Window) {
	for _, p := range r.Planned {
		windows = append(windows, config.Window{Owners: p.Owners})
	}
	return windows
}

// checkFloor checks the two conditions that make forgetting safe. The floor's owners all have every record from before the
// floor that anyone keeps, and nobody keeps a file whose tombstone may be forgotten. A breach would lead to a loss later.
func (s *sim) checkFloor(k record.Key, r *config.Route, held []holding) {
	floor, forgettable := &r.Windows[0], s.fact(k).forgettable
	for _, h := range held {
		problem := ""
		if h.IsKept() && forgettable.Above(h.Ballot) {
			problem = "keeps a file whose tombstone may be forgotten"
		}
		for _, owner := range held {
			finished := owner.known && floor.Owners.Has(owner.id) && !owner.lacks(floor)
			if finished && h.Stamp < floor.Num && h.Ballot.Above(owner.Ballot.Max(forgettable)) {
				problem = "has a record from before the floor that " + owner.name + " lacks"
			}
		}
		if problem != "" {
			s.failf(Floor, "%s: %s %s\n%s%s", k.Name, h.name, problem, describeHoldings(held), s.describeRoutes())
		}
	}
}

// leftover reports whether the record predates a floor that its server did not finish and may not have heard of.
// The server must drop it before it answers under that floor. Once it has scanned under the floor, it has done so.
func (h *holding) leftover(k record.Key, r *config.Route) bool {
	floor := &r.Windows[0]
	finished := floor.Owners.Has(h.id) && !h.lacks(floor)
	return !finished && h.Stamp < floor.Num && h.scanned[k] < floor.Num
}

// scanning is told of every scan that a server sends.
func (s *sim) scanning(n *node, scan *wire.Scan) {
	s.checkStandInCopiesNothing(n, scan)
	for _, sr := range scan.Routes {
		for _, k := range s.keysUnder(n, sr.Under) {
			n.scanned[k] = max(n.scanned[k], sr.Under.Floor)
		}
	}
}

// keysUnder returns the keys of a route, as far as a server that is serving still knows that route.
func (s *sim) keysUnder(n *node, u wire.Under) (keys []record.Key) {
	r := n.coord.Config().Route(u.Route)
	for _, name := range s.keys {
		if k := (record.Key{Bucket: s.bucketID(name), Name: name.Name}); r != nil && r.Span.Has(k) {
			keys = append(keys, k)
		}
	}
	return keys
}

// checkQuorums also checks the stripes if the cluster is whole, which means that no loss is outstanding.
func (s *sim) checkQuorums(k record.Key, r *config.Route, held []holding, destroyed *node, whole bool) {
	// least is the lowest winner over all choices of two owners from each window.
	var least record.Ballot
	var readable []*holding
	for _, w := range r.Consulted(r.Last().Num) {
		var lowest, second record.Ballot
		voters := 0
		for i := range held {
			h := &held[i]
			// An owner that has only restarted may be vouched for at any moment, so it stays in.
			ignored := h.lacks(&w) && (h.unregistered != nil || !w.Counts(h.id, s.config.Since(r, h.id)))
			if !w.Owners.Has(h.id) || h.node == destroyed || !h.known || ignored {
				continue
			}
			switch readable, voters = append(readable, h), voters+1; {
			case voters == 1:
				lowest = h.Ballot
			case lowest.Above(h.Ballot):
				lowest, second = h.Ballot, lowest
			case voters == 2 || second.Above(h.Ballot):
				second = h.Ballot
			}
		}
		least = least.Max(second)
	}
	f := s.fact(k)
	fail := func(check Check, problem string) {
		if destroyed != nil {
			problem = "with " + destroyed.name + " destroyed, " + problem
		}
		s.failf(check, "%s: %s; %v is acknowledged\n%s%s", k.Name, problem, ballotText(f.acknowledged), describeHoldings(held), s.describeRoutes())
	}
	if f.acknowledged.Above(least.Max(f.forgettable)) {
		fail(Value, fmt.Sprintf("a read could pick %v", ballotText(least)))
	}
	for _, h := range readable {
		switch {
		case !h.Live || least.Above(h.Ballot):
		case f.acknowledged.Above(h.Ballot):
			fail(Value, fmt.Sprintf("a read could bring back %v from %s", ballotText(h.Ballot), h.name))
		case !h.copies.survive(destroyed):
			fail(Bytes, fmt.Sprintf("a read could pick %v from %s, and nobody has its bytes", ballotText(h.Ballot), h.name))
		case whole:
			if problem := s.weakStripe(h.copies); problem != "" {
				fail(Bytes, fmt.Sprintf("a read could pick %v from %s, and %s", ballotText(h.Ballot), h.name, problem))
			}
		}
	}
}
