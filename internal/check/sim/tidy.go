package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/records"
)

const (
	// tidyLimit allows for the loans to end and for several floors to rise.
	tidyLimit = 90 * time.Second
	tidyEvery = 250 * ms
)

// recover ends the last fault. A window must complete, and the cluster must come to hold just what it should.
func (s *sim) recover() {
	s.Logf("every fault ends")
	s.mendAll()
	healed := s.config.Version
	s.await("completing a window", settleLimit, func() bool {
		return s.everyRoute(func(r *config.Route) bool { return r.Windows[0].FixedAt > healed })
	})
	p := &prober{sim: s, limit: refusalLimit}
	p.everyKey(p.read)
	p.readEveryVersion()
	if len(s.uploads) > 0 {
		p.sweepUploads()
	}
	for deadline := s.Elapsed() + tidyLimit; s.Err() == nil; s.Run(tidyEvery) {
		check, err := Crowded, s.spansZones()
		if err == nil {
			check, err = Untidy, s.tidy()
		}
		if err == nil {
			break
		}
		if s.Elapsed() > deadline {
			s.failf(check, "%v\n%s", err, s.describeRoutes())
		}
	}
	p.everyKey(p.read)
	p.readEveryVersion()
	for k, f := range s.facts { // no tombstone is left by now, so these were forgotten
		forgot := s.Err() == nil && !f.forgettable.IsZero() && !f.acknowledged.Above(f.forgettable) && s.config.RouteOf(k) != nil
		s.reachIf(forgotTombstone, forgot)
		s.reachIf(forgotInGrace, forgot && s.settings.Grace > 0)
	}
}

// spansZones returns nil unless the home of a route, or the copies of a group, leave out a zone that they could have.
func (s *sim) spansZones() error {
	var staying []config.ServerID
	for server := range s.config.Servers() {
		if server.Leaves == 0 {
			staying = append(staying, server.ID)
		}
	}
	span := func(servers []config.ServerID) int {
		zones := map[string]bool{}
		for _, id := range servers {
			zones[s.config.Server(id).Zone] = true
		}
		return min(len(zones), config.Copies)
	}
	for r := range s.config.Routes() {
		if home := r.Home(); span(home[:]) < span(staying) {
			return fmt.Errorf("route %d is on %v", r.ID, home)
		}
	}
	for g := range s.config.Groups() {
		if span(g.Holders[:config.Copies]) < span(staying) {
			return fmt.Errorf("group %d is on %v", g.ID, g.Holders)
		}
	}
	return nil
}

// tidy returns nil if the three owners of each file have its record, the three holders of each blob have that, and no server has anything else.
func (s *sim) tidy() error {
	if !s.everyRoute(func(r *config.Route) bool { return len(r.Planned) == 0 && r.Last().Owners == r.Windows[0].Owners }) {
		return errors.New("a move has not completed")
	}
	for g := range s.config.Groups() {
		if !g.IsComplete() {
			return fmt.Errorf("a group has not completed: %+v", *g)
		}
	}
	for _, n := range s.nodes {
		if !n.serving() {
			return fmt.Errorf("%s has not booted", n.name)
		}
		if err := s.onlyFiles(n); err != nil {
			return fmt.Errorf("%s keeps %w", n.name, err)
		}
	}
	for _, name := range s.keys {
		if err := s.threeCopies(record.Key{Bucket: s.bucketID(name), Name: name.Name}); err != nil {
			return fmt.Errorf("%v: %w", name.Key, err)
		}
	}
	return s.noGarbage()
}

func (s *sim) onlyFiles(n *node) (extra error) {
	var err error
	for id := record.BucketID(1); id <= s.config.LastBucket && err == nil && extra == nil; id++ {
		err = n.store.Entries(record.Key{Bucket: id}, func(e *record.Entry) bool {
			switch r := s.config.RouteOf(e.Key); {
			case r == nil || !r.Last().Owners.Has(n.id):
				extra = fmt.Errorf("%v, which it does not own", e.Key)
			case !e.Record.HasVersion(), e.Record.IsUnfinished():
				extra = fmt.Errorf("%v of %v", recordText{&e.Record}, e.Key)
			case record.IsRow(e.Key.Name):
				if !s.isOfAVersion(n.store, e) {
					extra = fmt.Errorf("%v of %v, a row of no version", recordText{&e.Record}, e.Key.OfBytes())
				}
			case record.Internal(e.Key.Name) && !s.isNamed(n.store, e.Key):
				extra = fmt.Errorf("%q, an upload or a part that no file names", e.Key.Name)
			case !e.Promise.IsZero():
				extra = fmt.Errorf("the promise %v of %v", ballotText(e.Promise), e.Key)
			}
			return extra == nil
		})
	}
	return errors.Join(err, extra)
}

func (s *sim) isNamed(st *records.Store, k record.Key) bool {
	name := record.ParseName(k.Name)
	u, p := name.Upload, name.Part
	file := record.Key{Bucket: k.Bucket, Name: u.File}
	rows, _ := st.RowsNaming(file, u.ID) // a store that has failed names nothing
	names := func(row record.Entry) bool { return row.Record.Manifest.Names(u.ID, p) }
	return s.recordOf(st, file).Manifest.Names(u.ID, p) || slices.ContainsFunc(rows, names)
}

func (s *sim) threeCopies(k record.Key) error {
	r := s.config.RouteOf(k)
	if r == nil {
		return nil
	}
	owners := r.Last().Owners
	first := s.recordOf(s.node(owners[0]).store, k)
	for _, id := range owners {
		n := s.node(id)
		switch held := s.recordOf(n.store, k); {
		case held.Ballot != first.Ballot:
			return fmt.Errorf("one owner has %v and %s has %v", recordText{&first}, n.name, recordText{&held})
		case held.Live && held.IsInline() && !intact(n.store, k, &held, s.contentOf(s.valueOf(&held))):
			// This read is also how the store finds rot, if its scrubber has not yet.
			return fmt.Errorf("%s cannot read the bytes of %v", n.name, recordText{&held})
		}
	}
	return s.threePieces(k, &first)
}
