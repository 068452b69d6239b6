package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"baton.example/baton/internal/control"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/feed"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/rpc"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/secret"
)

// plane is real members in one process, and stand-ins for servers that hold whatever config the test gives them.
type plane struct {
	t       testing.TB
	secret  secret.Secret
	client  *rpc.Client
	members []*testMember
	servers []*testServer
	config  *config.Config // all that the test has appended
	deltas  [][]byte
	format  format.Level // that run begins with, if not the newest
}

type testMember struct {
	address, dir string
	witness      string // if it is not the first server
	stop         func()

	mu     sync.Mutex
	ledger control.Ledger
}

type testServer struct {
	address  string
	feed     *feed.Feed
	receipts *feed.ReceiptBook
	stop     func()
	invited  atomic.Bool  // a member has told it where there is news
	asked    atomic.Int64 // requests
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// newPlane starts the servers, and no member.
func newPlane(t *testing.T, members int) *plane {
	share(t)
	return newPlaneOf(t, members, 4)
}

func newPlaneOf(t testing.TB, members, servers int) *plane {
	port, release, err := local.FreePorts(2*members + servers)
	if err != nil {
		t.Fatal(err)
	}
	p := &plane{t: t, secret: secret.Generate(), config: &config.Config{}}
	p.client = rpc.NewClient(p.secret.TLS())
	for i := range members {
		p.members = append(p.members, &testMember{address: fmt.Sprintf("127.0.0.1:%d", port+2*i), dir: t.TempDir(), stop: func() {}})
	}
	for i := range servers {
		p.servers = append(p.servers, newTestServer(fmt.Sprint("s", i+1), port+2*members+i))
		p.startServer(i)
	}
	t.Cleanup(func() {
		for _, m := range p.members {
			m.stop()
		}
		for _, s := range p.servers {
			s.stop()
		}
		p.client.Close()
		release()
	})
	return p
}

// runningPlane has every member up, and every server in its config.
func runningPlane(t *testing.T, members int) *plane {
	p := newPlane(t, members)
	p.run()
	return p
}

func (p *plane) run() {
	for i := range p.members {
		p.start(i)
	}
	d := config.Delta{Format: cmp.Or(p.format, format.Newest)}
	for i, s := range p.servers {
		d.Boots = append(d.Boots, config.Boot{Name: fmt.Sprint("s", i+1), Address: s.address})
	}
	p.appendDelta(d.Encode())
	for i := range p.servers {
		p.teach(i) // as each fetches the version that registers it
	}
	for i := range p.members {
		p.expectConfig(i)
	}
}

func (p *plane) startServer(i int) {
	s := p.servers[i]
	s.stop = rpc.Serve(must(net.Listen("tcp", s.address)), p.secret.TLS(), func(r *wire.Request) *wire.Reply {
		s.asked.Add(1)
		if r.Watch.NewsAt != "" {
			s.invited.Store(true)
		}
		return s.receipts.Answer(r, s.feed.Answer)
	}).Close
}

// addServer starts one more server, and returns its address.
func (p *plane) addServer(name string) string {
	port, release, err := local.FreePorts(1)
	must(0, err)
	p.t.Cleanup(release)
	p.servers = append(p.servers, newTestServer(name, port))
	p.startServer(len(p.servers) - 1)
	return p.servers[len(p.servers)-1].address
}

func newTestServer(name string, port int) *testServer {
	return &testServer{
		address: fmt.Sprintf("127.0.0.1:%d", port), feed: feed.New(env.Real(0), &config.Config{}),
		receipts: must(feed.NewReceiptBook(env.Real(0), name, nil, func([]byte) error { return nil })),
	}
}

func (p *plane) addresses() (list []string) {
	for _, m := range p.members {
		list = append(list, m.address)
	}
	return list
}

// start names only the first server as a witness, so the others must be found through the config.
func (p *plane) start(members ...int) {
	for _, i := range members {
		m := p.members[i]
		ctx, cancel := context.WithCancel(context.Background())
		addresses := p.addresses()
		var running sync.WaitGroup
		running.Go(func() {
			err := Run(ctx, Options{
				Dir: m.dir, Listen: m.address, Self: m.address, Members: addresses, Witnesses: []string{cmp.Or(m.witness, p.servers[0].address)},
				Secret: p.secret, Log: slog.New(slog.NewTextHandler(p.t.Output(), nil)).With("member", i),
				Serve: func(l control.Ledger) (wire.Handler, func()) {
					m.set(l)
					return func(*wire.Request) *wire.Reply { return &wire.Reply{Status: wire.NotLeader} }, func() { m.set(nil) }
				},
			})
			if err != nil {
				p.t.Errorf("member %d: %v", i, err)
			}
		})
		m.stop = func() { cancel(); running.Wait() }
	}
}

func (m *testMember) set(l control.Ledger) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.ledger = l
}

func (m *testMember) get() control.Ledger {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.ledger
}

func (p *plane) stop(members ...int) {
	for _, i := range members {
		p.members[i].stop()
	}
}

func (p *plane) archivePath(i int) string { return filepath.Join(p.members[i].dir, "config") }

// save returns a function that puts the members' archives back as they are now.
func (p *plane) save(members ...int) (restore func()) {
	saved := map[int][]byte{}
	for _, i := range members {
		saved[i] = must(os.ReadFile(p.archivePath(i)))
	}
	return func() {
		for i, b := range saved {
			must(0, os.WriteFile(p.archivePath(i), b, 0o600))
		}
	}
}

func (p *plane) wipe(members ...int) {
	for _, i := range members {
		must(0, os.RemoveAll(p.members[i].dir))
	}
}

func (p *plane) eventually(what string, try func() error) {
	p.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		err := try()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			p.t.Fatalf("%s: %v", what, err)
		}
	}
}

func (p *plane) leader() (l control.Ledger) {
	p.t.Helper()
	p.eventually("finding the leader", func() error {
		for _, m := range p.members {
			if l = m.get(); l != nil && l.Leads() {
				return nil
			}
		}
		return errors.New("nobody leads")
	})
	return l
}

// append adds some versions, each different from any other that a test makes.
func (p *plane) append(versions int) {
	p.t.Helper()
	for range versions {
		p.appendDelta((&config.Delta{Settings: &config.Settings{RenewEvery: time.Second + rand.N(time.Hour)}}).Encode())
	}
}

func (p *plane) appendDelta(delta []byte) {
	p.t.Helper()
	uncertain := false
	p.eventually("appending", func() error {
		err := p.leader().Append(p.config.Version+1, delta)
		if errors.Is(err, control.ErrConflict) {
			if !uncertain {
				p.t.Fatalf("the ledger is not at version %d", p.config.Version)
			}
			return nil
		}
		uncertain = true
		return err
	})
	next, _, err := p.config.Apply(delta)
	p.config, p.deltas = must(next, err), append(p.deltas, delta)
}

// teach brings servers up to the config.
func (p *plane) teach(servers ...int) {
	for _, i := range servers {
		for f := p.servers[i].feed; f.Current().Version < p.config.Version; {
			delta := p.deltas[f.Current().Version]
			next, _, err := f.Current().Apply(delta)
			f.Publish(must(next, err), delta)
		}
	}
}

// expectConfig checks that members come to show exactly the history that was appended.
func (p *plane) expectConfig(members ...int) {
	p.t.Helper()
	for _, i := range members {
		c := &config.Config{}
		p.eventually(fmt.Sprint("reading member ", i), func() error {
			l := p.members[i].get()
			if l == nil {
				return errors.New("it is not in an epoch")
			}
			for {
				deltas, snapshot, err := l.Read(c.Version, 0)
				if err != nil {
					return err
				}
				if snapshot != nil {
					c = must(config.Decode(snapshot))
				} else if len(deltas) == 0 {
					break
				}
				for _, delta := range deltas {
					next, _, err := c.Apply(delta)
					c = must(next, err)
				}
			}
			if c.Version < p.config.Version {
				return fmt.Errorf("it has version %d of %d", c.Version, p.config.Version)
			}
			return nil
		})
		if c.Version != p.config.Version || c.Hash != p.config.Hash {
			p.t.Fatalf("member %d has forked: version %d, expected %d", i, c.Version, p.config.Version)
		}
	}
}

// expectRefusal checks that the members give a reason for waiting, and that none has entered an epoch instead.
func (p *plane) expectRefusal(reason string, lost ...string) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	seen := false
	v, err := Recover(ctx, p.client, p.addresses(), lost, func(now string) {
		if seen = strings.Contains(now, reason); seen {
			cancel()
		}
	})
	if err == nil {
		p.t.Fatalf("a member leads at version %d; expected %q", v, reason)
	}
	if !seen {
		p.t.Fatalf("%v; expected %q", err, reason)
	}
}

// ask returns the first reply to a request. Like a server, it calls again if a stall has made the call time out.
func (p *plane) ask(address string, req *wire.Request) (reply *wire.Reply) {
	p.t.Helper()
	p.eventually("calling "+address, func() (err error) {
		began := time.Now()
		reply, err = call(p.client, address, req, time.Minute)
		if err != nil && time.Since(began) < time.Second {
			p.t.Fatal(err)
		}
		return err
	})
	return reply
}
