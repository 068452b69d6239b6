package standby

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"baton.example/baton/internal/control"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/secret"
)

// soleLedger is that of a control plane with one member.
type soleLedger struct {
	mu     sync.Mutex
	deltas [][]byte
}

func (*soleLedger) Leads() bool                          { return true }
func (*soleLedger) CommonFormat() format.Level           { return format.Newest }
func (*soleLedger) PlainMembers() ([]string, bool)       { return nil, false }
func (*soleLedger) Compact(config.Version, []byte) error { return nil }

func (l *soleLedger) all() [][]byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.deltas)
}

func (l *soleLedger) Latest() (config.Version, error) { return config.Version(len(l.all())), nil }

func (l *soleLedger) Append(_ config.Version, delta []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.deltas = append(l.deltas, delta)
	return nil
}

func (l *soleLedger) Read(after config.Version, wait time.Duration) (deltas [][]byte, snapshot []byte, _ error) {
	if len(l.all()[after:]) == 0 {
		time.Sleep(wait)
	}
	return l.all()[after:], nil, nil
}

// controlSite is a real controller on a fake clock, with three servers that only register and report.
type controlSite struct {
	*Site
	t      *testing.T
	rt     env.Runtime
	ledger *soleLedger
	member atomic.Pointer[control.Member]
	idle   atomic.Bool // its servers pull for no window
	// ahead is how many nanoseconds its servers' clocks are.
	ahead atomic.Int64
}

func newControlSite(t *testing.T, name string) *controlSite {
	s := &controlSite{t: t, rt: env.Real(0)}
	s.Site = &Site{Name: name, Admin: admin.NewClient(s.rt, s, []string{name}), Secret: secret.Generate()}
	s.startFrom(nil)
	for id := range config.ServerID(3) {
		s.boot(id+1, false)
	}
	reporters := env.NewGroup(s.rt)
	t.Cleanup(reporters.Stop)
	reporters.Go(func() {
		for reporters.Sleep(250 * time.Millisecond) {
			s.report()
		}
	})
	time.Sleep(5 * time.Second)
	return s
}

// startFrom replaces the controller by one whose history is the deltas.
func (s *controlSite) startFrom(deltas [][]byte) {
	s.ledger = &soleLedger{deltas: deltas}
	m := control.Start(control.Options{Runtime: s.rt, Ledger: s.ledger, Log: slog.New(slog.DiscardHandler)})
	s.t.Cleanup(m.Stop)
	s.member.Store(m)
	time.Sleep(time.Second)
}

func (s *controlSite) config() *config.Config { return s.member.Load().Config() }

// Send implements wire.Network. Every server has the controller's config at once.
func (s *controlSite) Send(address string, req *wire.Request, _ time.Duration, done func(*wire.Reply, error)) {
	go func() {
		if address != s.Name {
			done(&wire.Reply{Version: s.config().Version}, nil)
			return
		}
		done(s.member.Load().Handle(req), nil)
	}()
}

func (s *controlSite) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *controlSite) call(req *wire.Request) {
	s.t.Helper()
	if reply := s.member.Load().Handle(req); reply.Status != wire.OK {
		s.t.Fatalf("%s: %v %s", s.Name, reply.Status, reply.Problem)
	}
}

func (s *controlSite) boot(id config.ServerID, inDoubt bool) {
	name := fmt.Sprint("s", id)
	req := &wire.Register{Boot: config.Boot{Name: name, Intact: true, InDoubt: inDoubt, Formats: format.Spoken()}}
	if old := s.config().Server(id); old != nil {
		req.Previous = old.Boot
	}
	s.call(&wire.Request{Register: req})
}

func (s *controlSite) report() {
	m := s.member.Load()
	c := m.Config()
	clock := config.TimeOf(time.Now()) + config.Time(s.ahead.Load())
	report := &wire.Report{Term: 1, Usage: wire.Usage{Free: 1 << 40}, Clock: clock}
	for r := range c.Routes() {
		if !s.idle.Load() {
			progress := wire.RouteProgress{Route: r.ID, Pulled: r.Last().Num, Finished: r.AllPulled}
			report.Progress = append(report.Progress, progress)
		}
	}
	for server := range c.Servers() {
		m.Handle(&wire.Request{From: wire.Sender{Server: server.ID, Boot: server.Boot, Config: c.Version}, Report: report})
	}
}

// change makes a server's request for a bucket.
func (s *controlSite) change(name string, change wire.BucketChange) {
	s.t.Helper()
	change.Name = name
	if b := s.config().BucketNamed(name); b != nil {
		change.ID = b.ID
	}
	s.call(&wire.Request{Bucket: &change})
	time.Sleep(time.Millisecond)
}

func (s *controlSite) create(names ...string) {
	for _, name := range names {
		s.change(name, wire.BucketChange{Action: wire.CreateBucket})
	}
}

func (s *controlSite) remove(name string) {
	s.change(name, wire.BucketChange{Action: wire.CloseBucket})
	c := s.config()
	s.change(name, wire.BucketChange{Action: wire.DeleteBucket, ClosedAt: c.ClosedAt(c.BucketNamed(name))})
}
