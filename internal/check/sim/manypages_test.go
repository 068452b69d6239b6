package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/records"
)

const manyPages = 120

// withManyPages starts a cluster whose first bucket, "large", takes so many pages to read, and whose logs are soon trimmed.
func withManyPages(t *testing.T, level format.Level, servers int, others ...string) *script {
	s := &script{t: t, sim: newSim(newWorld(t, 1), profile{servers: servers, zones: 7, controls: 1, syncTime: ms, scanPage: 1,
		settings: config.Settings{LookBack: time.Second, RenewEvery: time.Hour, Grace: 2 * time.Second, ReplaceAfter: time.Hour, SplitOps: 5000},
		tuning:   records.Tuning{SegmentSize: 64 << 10, Reserve: 256 << 10, Retention: 2 * time.Second, Checkpoint: time.Second}})}
	s.startControlPlane()
	if level < format.Newest {
		succeeds(t, s.ledger.BeginAt(level))
	}
	s.startNodes()
	for _, b := range append([]string{"large"}, others...) {
		s.do(t, s.nodes[0], func(c *session) error { return c.CreateBucket(b) })
	}
	for i := range manyPages {
		s.do(t, s.nodes[0], putOf("large", fmt.Sprint(i), 10))
	}
	s.wait(12 * time.Second)
	return s
}

// The new owner reaches only the two servers that it pulls from, and meanwhile misses a write in a route that it has had all along.
func TestALargeMoveHoldsUpNoOtherRoute(t *testing.T) {
	s := withManyPages(t, format.Newest, 4, "small-1", "small-2", "small-3")
	large := s.chain()
	var joining *node
	for _, n := range s.nodes {
		if !large.Last().Owners.Has(n.id) {
			joining = n
		}
	}
	s.net.Meddle = func(p *world.Packet) {
		switch {
		case p.Reply != nil:
		case p.Request.Commit != nil:
			p.Reset = p.To == joining.name
		case p.Request.Scan != nil && p.From == joining.name:
			p.Reset = !s.chain().Last().Owners.Has(p.Request.To)
		case p.Request.Collect != nil && p.Request.Collect.Keys[0].Bucket == large.Span.Bucket:
			p.Delay = 150 * ms
		}
	}
	s.outside.Do(time.Minute, func() {
		if _, err := s.operator().Move(api.Move{Bucket: "large", Replace: 1}); err != nil {
			s.Fail(err)
		}
	})
	s.until("opening the window", func() bool { return s.chain().Settled == 2 })
	s.wait(2 * time.Second)
	for r := range s.config.Routes() {
		if r.ID == large.ID || !r.Last().Owners.Has(joining.id) {
			continue
		}
		s.do(t, s.node(large.Last().Owners[0]), putOf(s.config.Bucket(r.Span.Bucket).Name, "missed", 10))
		s.until("the repair", func() bool { return s.recordOf(joining.store, record.Key{Bucket: r.Span.Bucket, Name: "missed"}).Live })
		if copied, _ := joining.store.Size(large.Span.Bucket); copied == manyPages {
			t.Fatal("the repair has waited for the whole copy")
		}
		s.awaitComplete()
		if copied, _ := joining.store.Size(large.Span.Bucket); copied != manyPages {
			t.Errorf("the move is complete with %d records of %d", copied, manyPages)
		}
		return
	}
	t.Fatal("the script needs another route on the new owner")
}

// Format 6 shows it every key, which proves that the logs no longer reach its cursors.
func TestAnOwnerThatOutlastsTheLogIsShownOnlyWhatItMissed(t *testing.T) {
	for _, level := range []format.Level{format.Six, format.Seven} {
		t.Run(fmt.Sprint(level), func(t *testing.T) {
			s := withManyPages(t, level, 3)
			away, other := s.nodes[2], s.nodes[0]
			cutOff, shown := true, map[string]bool{}
			s.net.Meddle = func(p *world.Packet) {
				switch {
				case p.Reply == nil:
					p.Reset = cutOff && (p.Request.Commit != nil && p.To == away.name || p.Request.Scan != nil && p.From == away.name)
				case p.Reply.Scan != nil && p.Request.From.Server == away.id:
					for _, d := range p.Reply.Scan.Digests {
						shown[d.Key.Name] = true
					}
				}
			}
			missed := []string{"7", "new", "99", "0"}
			for _, name := range missed {
				s.do(t, other, putOf("large", name, 20))
				s.wait(4 * time.Second)
			}
			cutOff = false
			s.wait(aWhile)
			for _, name := range missed {
				if got := s.recordOf(away.store, record.Key{Bucket: s.chain().Span.Bucket, Name: name}); got.Size != 20 {
					t.Errorf("the owner has not caught up on %q", name)
				}
			}
			if want := map[format.Level]int{format.Six: manyPages + 1, format.Seven: len(missed)}[level]; len(shown) != want {
				t.Errorf("the owner was shown %d keys, want %d", len(shown), want)
			}
		})
	}
}

// The simulator has no cores, so the script puts the strain into one report. The parts are made by one change of the config.
func TestARouteThatSplitsManyWaysAtOnceKeepsEveryFile(t *testing.T) {
	s := withManyPages(t, format.Newest, 12)
	route := s.chain()
	s.net.Meddle = func(p *world.Packet) {
		if r := p.Request.Report; r != nil && p.Reply == nil && p.Request.From.Server == route.Last().Owners[0] {
			r.Loads = []wire.RouteLoad{{Route: route.ID, Ops: 2000, Strain: 1}}
		}
	}
	s.until("the split", func() bool { return s.chain() == nil })
	if parts := len(s.config.RoutesIn(route.Span)); parts != 8 {
		t.Fatalf("the route has %d parts", parts)
	}
	readAll := func() {
		for i := range manyPages {
			s.do(t, s.nodes[i%len(s.nodes)], getOf("large", fmt.Sprint(i)))
		}
	}
	readAll()
	s.until("the moves", func() bool {
		return !slices.ContainsFunc(s.config.RoutesIn(route.Span), func(r *config.Route) bool { return len(r.Planned)+len(r.Windows) > 1 })
	})
	readAll()
	s.wait(aWhile)
	var held int64
	for _, n := range s.nodes {
		s.until("erasing", func() bool { return !n.store.Erasing(route.Span.Bucket) })
		files, _ := n.store.Size(route.Span.Bucket)
		held += files
	}
	if held != config.Copies*manyPages {
		t.Errorf("the servers hold %d records of %d files", held, manyPages)
	}
}

func TestTheLogWaitsForAnAbsentOwner(t *testing.T) {
	const retention = 30 * time.Second
	s := &script{t: t, sim: newSim(newWorld(t, 1), profile{servers: 3, zones: 7, controls: 1, syncTime: ms,
		settings: config.Settings{LookBack: time.Second, RenewEvery: retention / 2, Grace: 2 * time.Second, ReplaceAfter: time.Hour, SplitOps: 5000},
		tuning:   records.Tuning{SegmentSize: 64 << 10, Reserve: 256 << 10, Retention: retention, Checkpoint: time.Second}})}
	s.startControlPlane()
	s.startNodes()
	away, other := s.nodes[2], s.nodes[0]
	s.do(t, other, func(c *session) error { return c.CreateBucket("b") })
	keepWriting := func(span time.Duration) {
		for i := range span / (5 * time.Second) {
			s.do(t, other, putOf("b", fmt.Sprint(int(i)), 10))
			s.wait(5 * time.Second)
		}
	}
	keepWriting(retention)
	s.kill(away)
	keepWriting(5 * retention)
	s.net.Meddle = func(p *world.Packet) {
		if p.Reply != nil && p.Request.Scan != nil && slices.ContainsFunc(p.Request.Scan.Routes, func(r wire.ScanRoute) bool {
			return p.Request.From.Server == away.id && r.Cursor.Log.Seq < s.node(p.Request.To).store.Trimmed()
		}) {
			t.Error("a log has been trimmed past the owner's cursor")
		}
	}
	s.boot(away)
	s.awaitComplete()
	s.net.Meddle = nil
	missed := other.store.Head().Seq
	keepWriting(3 * retention)
	if other.store.Trimmed() < missed {
		t.Error("the log still has what the owner had missed")
	}
}
