package control

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"baton.example/baton/internal/check/harness"
	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

const reportEvery = 250 * time.Millisecond

func TestMain(m *testing.M) {
	harness.Yield()
	m.Run()
}

// cluster is two control members on a fake ledger and a fake clock, with servers that only register and report.
type cluster struct {
	*testing.T
	rt      env.Runtime
	log     *fakeLog
	ledgers []*fakeLedger
	members []*Member
	plane   *wire.ControlPlane
	admin   *admin.Client

	mu       sync.Mutex
	silent   map[config.ServerID]bool
	disks    map[config.ServerID]wire.Usage // of those that have less than plenty of room
	working  bool                           // the servers pull and finish whatever they can
	holders  map[config.ServerID]*holder
	stored   map[record.GroupID]int64 // the bytes in each group
	coded    map[record.GroupID]int64 // the part of those that is in shards
	copied   int64
	migrated map[config.ServerID]bool

	unreached sync.Map // likewise
}

// withCluster runs a test on servers s1, s2, ... which are dealt into three zones.
func withCluster(t *testing.T, servers int, opts Options, test func(*cluster)) {
	withClusterAfter(t, nil, servers, opts, test)
}

// withClusterAfter is withCluster on a ledger that already holds some deltas.
func withClusterAfter(t *testing.T, deltas [][]byte, servers int, opts Options, test func(*cluster)) {
	harness.Parallel(t)
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{T: t, rt: env.Real(0), log: &fakeLog{grown: make(chan struct{})}, silent: map[config.ServerID]bool{}, disks: map[config.ServerID]wire.Usage{}}
		c.holders, c.stored = map[config.ServerID]*holder{}, map[record.GroupID]int64{}
		c.coded = map[record.GroupID]int64{}
		c.log.deltas, c.migrated = deltas, map[config.ServerID]bool{}
		for i := range 2 {
			c.ledgers = append(c.ledgers, &fakeLedger{fakeLog: c.log, leads: i == 0})
			c.members = append(c.members, c.start(c.ledgers[i], opts))
		}
		c.plane, c.admin = wire.NewControlPlane(c.rt, c, []string{"0", "1"}), admin.NewClient(c.rt, c, []string{"0", "1"})
		synctest.Wait() // the members read the ledger
		reporters := env.NewGroup(c.rt)
		defer reporters.Stop()
		reporters.Go(func() {
			for reporters.Sleep(reportEvery) {
				c.reportAll()
			}
		})
		for id := range config.ServerID(servers) {
			c.boot(id+1, true)
		}
		test(c)
	})
}

func (c *cluster) start(ledger Ledger, opts Options) *Member {
	opts.Runtime, opts.Ledger, opts.Log = c.rt, ledger, slog.New(failOnError{slog.DiscardHandler, c.T})
	m := Start(opts)
	c.Cleanup(m.Stop)
	return m
}

// failOnError fails the test if the controller drafts a change that Apply refuses.
type failOnError struct {
	slog.Handler
	t *testing.T
}

func (failOnError) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelError }

func (h failOnError) Handle(_ context.Context, r slog.Record) error {
	r.Attrs(func(a slog.Attr) bool { h.t.Error(r.Message, a); return true })
	return nil
}

// Send implements wire.Network.
func (c *cluster) Send(address string, req *wire.Request, _ time.Duration, done func(*wire.Reply, error)) {
	go func() { done(c.members[address[0]-'0'].Handle(req), nil) }()
}

func (c *cluster) call(req *wire.Request) *wire.Reply {
	reply, err := c.plane.Call(req, time.Second, 10*time.Second)
	if err != nil {
		c.Error(err)
		return wire.Fail(err)
	}
	return reply
}

// config returns the newest config that any member has.
func (c *cluster) config() *config.Config {
	a, b := c.members[0].Config(), c.members[1].Config()
	if a.Version > b.Version {
		return a
	}
	return b
}

func (c *cluster) failOver() {
	c.ledgers[0].set(func() { c.ledgers[0].leads, c.ledgers[1].leads = c.ledgers[1].leads, c.ledgers[0].leads })
}

func (c *cluster) failAppends(faults ...appendFault) {
	c.ledgers[0].set(func() { c.ledgers[0].faults = faults })
}

func (c *cluster) registration(id config.ServerID, intact bool) *wire.Request {
	req := &wire.Register{Boot: config.Boot{
		Name: fmt.Sprint("s", id), Zone: fmt.Sprint("z", id%3), Intact: intact, Log: record.Position{Run: record.Run(c.rt.Uint64())},
		Formats: format.Spoken(),
	}}
	if s := c.config().Server(id); s != nil {
		req.Previous = s.Boot
	}
	return &wire.Request{Register: req}
}

func (c *cluster) boot(id config.ServerID, intact bool) {
	c.Helper()
	equal(c, "the answer to Register", c.call(c.registration(id, intact)).Status, wire.OK)
	c.silence(false, id)
}

func (c *cluster) silence(silent bool, ids ...config.ServerID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, id := range ids {
		c.silent[id] = silent
	}
}

// kill silences servers, and returns when the controller has noticed.
func (c *cluster) kill(ids ...config.ServerID) {
	c.silence(true, ids...)
	time.Sleep(core.Silence + 2*reportEvery)
}

func (c *cluster) work(working bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.working = working
}

func (c *cluster) reportAll() {
	c.mu.Lock()
	cfg, progress := c.config(), map[config.ServerID][]wire.RouteProgress{}
	var voters []config.ServerID
	for s := range cfg.Servers() {
		if !c.silent[s.ID] {
			voters = append(voters, s.ID)
		}
	}
	working := c.working
	c.mu.Unlock()
	for r := range cfg.Routes() {
		w := r.Current(config.TimeOf(time.Now()), 0)
		if !working || w.Num == r.Floor() || !served(cfg, r, w.Num, voters) {
			continue
		}
		for _, id := range w.Owners {
			if w.Counts(id, cfg.Since(r, id)) {
				progress[id] = append(progress[id], wire.RouteProgress{Route: r.ID, Pulled: w.Num, Finished: r.AllPulled})
			}
		}
	}
	for _, id := range voters {
		c.report(id, progress[id]...)
	}
}

// served reports whether the servers make a quorum of every window that a request or a pull under window n consults.
func served(cfg *config.Config, r *config.Route, n record.WindowNum, servers []config.ServerID) bool {
	var voters []config.Voter
	for _, id := range servers {
		voters = append(voters, config.Voter{Server: id, Since: cfg.Since(r, id)})
	}
	return config.Covered(r.Consulted(n), voters)
}

func (c *cluster) report(id config.ServerID, progress ...wire.RouteProgress) *wire.Reply {
	cfg := c.config()
	from := wire.Sender{Server: id, Boot: cfg.Server(id).Boot, Config: cfg.Version}
	report := &wire.Report{Term: 1, Progress: progress, Usage: c.diskOf(id), Clock: config.TimeOf(time.Now())}
	c.addGroups(cfg, id, report)
	report.Old = c.oldBytesOf(id)
	if missed, ok := c.unreached.Load(id); ok {
		report.Unreached = missed.([]config.ServerID)
	}
	c.answerRollCall(id, &report.Standing)
	reply := c.call(&wire.Request{From: from, Report: report})
	c.hearTerm(id, reply)
	return reply
}

func (c *cluster) change(change wire.BucketChange) *wire.Reply {
	return c.call(&wire.Request{Bucket: &change})
}

// create makes buckets b0, b1, ... from 64 clients.
func (c *cluster) create(n int) {
	var clients sync.WaitGroup
	for client := range 64 {
		clients.Go(func() {
			for i := client; i < n; i += 64 {
				if reply := c.change(wire.BucketChange{Name: fmt.Sprint("b", i)}); reply.Status != wire.OK {
					c.Errorf("creating bucket %d: %+v", i, reply)
				}
			}
		})
	}
	clients.Wait()
}

// route returns the route of bucket b0, after the controller has had time to act.
func (c *cluster) route() *config.Route {
	time.Sleep(3 * core.Tick)
	cfg := c.config()
	return cfg.Route(cfg.BucketNamed("b0").Routes[0].ID)
}

func (c *cluster) move(m api.Move) *api.Moved {
	c.Helper()
	moved, err := c.admin.Move(m)
	if err != nil {
		c.Fatal(err)
	}
	return moved
}

func (c *cluster) cancel(m *api.Moved) api.Cancelled {
	c.Helper()
	cancelled, err := c.admin.Cancel(m.Plan)
	if err != nil {
		c.Fatal(err)
	}
	return *cancelled
}

// complete lets the servers work until every route is complete.
func (c *cluster) complete() {
	c.Helper()
	c.work(true)
	if _, err := c.admin.Wait(c.Context(), api.Complete, 2*time.Minute, nil); err != nil {
		c.Fatal(err)
	}
}

func name(id config.ServerID) string { return fmt.Sprint("s", id) }

// replaced counts the owners in a that are not in b.
func replaced(a, b config.Owners) int { return len(slices.DeleteFunc(a[:], b.Has)) }

func equal[T comparable](c *cluster, what string, got, want T) {
	c.Helper()
	if got != want {
		c.Fatalf("%s: got %+v, want %+v", what, got, want)
	}
}
