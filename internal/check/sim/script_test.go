package sim

import (
	"errors"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
)

const (
	// scriptServers leaves servers that own nothing after two moves, so that all their requests cross the network.
	scriptServers = 12
	// aWhile is ample for whatever a script has not blocked, and well within a request's patience.
	aWhile = 5 * time.Second
)

// script leads one key through a state that random seeds all but never reach, by blocking chosen requests.
// The simulation's checks run all the while, and its history is checked at the end.
type script struct {
	*sim
	t       *testing.T
	key     *key
	blocks  map[int]requests
	serial  int
	engaged map[*node]bool // those that have a part in the script
	// onAnswer, if set, may meddle with each answer.
	onAnswer func(*world.Packet)
}

// requests picks out some of the requests on the network.
type requests func(*world.Packet) bool

func (r requests) from(nodes ...*node) requests {
	return func(p *world.Packet) bool { return r(p) && named(nodes, p.From) }
}

func (r requests) to(nodes ...*node) requests {
	return func(p *world.Packet) bool { return r(p) && named(nodes, p.To) }
}

func (r requests) notTo(nodes ...*node) requests {
	return func(p *world.Packet) bool { return r(p) && !named(nodes, p.To) }
}

func named(nodes []*node, name string) bool {
	return slices.ContainsFunc(nodes, func(n *node) bool { return n.name == name })
}

func queries() requests { return func(p *world.Packet) bool { return p.Request.Query != nil } }
func commits() requests { return func(p *world.Packet) bool { return p.Request.Commit != nil } }
func stages() requests  { return func(p *world.Packet) bool { return p.Request.PutCopy != nil } }
func fetches() requests { return func(p *world.Packet) bool { return p.Request.GetCopy != nil } }
func scans() requests   { return func(p *world.Packet) bool { return p.Request.Scan != nil } }

func pulls() requests {
	return func(p *world.Packet) bool { return p.Request.Scan != nil && p.Request.Scan.Pull }
}

// repairs are the scans of pre-copy, repair and finishing.
func repairs() requests {
	return func(p *world.Packet) bool { return p.Request.Scan != nil && !p.Request.Scan.Pull }
}

// newScript starts a cluster with one route. Every put is of a blob. With SIM_TRACE set, it prints a trace.
func newScript(t *testing.T) *script { return newScriptWithGrace(t, time.Second) }

func newScriptWithGrace(t *testing.T, grace time.Duration) *script {
	return newScriptWith(t, config.Settings{RenewEvery: time.Hour, Grace: grace, ReplaceAfter: time.Hour, UploadExpiry: time.Hour})
}

func newScriptWith(t *testing.T, settings config.Settings) *script {
	return newScriptAt(t, format.Newest, settings)
}

func newScriptAt(t *testing.T, level format.Level, settings config.Settings) *script {
	s := &script{sim: scriptedAt(t, level, scriptServers, settings, filesBucket), t: t, blocks: map[int]requests{}, engaged: map[*node]bool{}}
	if os.Getenv("SIM_TRACE") != "" {
		s.Trace = t.Output()
	}
	s.files, s.writes, s.pBlob = 1, maxRequests, 1
	s.addKeys()
	s.key = s.keys[0]
	s.watchInvariants()
	s.net.Meddle = func(p *world.Packet) {
		for blocked := range maps.Values(s.blocks) {
			p.Reset = p.Reset || p.Reply == nil && blocked(p)
		}
		if r := p.Request.Report; r != nil {
			r.Changed = 0 // a put then leads to no new config, so its blob's era stays open until the script has changed something
		}
		if w := p.Request.Witness; w != nil && w.Keep {
			p.Lost = true // only the line above makes the config lag, and the keepers' logs must stay still too
		}
		if p.Reply != nil && s.onAnswer != nil {
			s.onAnswer(p)
		}
		s.meddle(p)
	}
	s.wait(time.Second)
	t.Cleanup(func() {
		if err := errors.Join(s.checkUploads(), s.checkHistory()); err != nil {
			t.Error(err)
		}
	})
	return s
}

// block resets the connection of each such request, until it is lifted.
func (s *script) block(r requests) (lift func()) {
	s.serial++
	id := s.serial
	s.blocks[id] = r
	return func() { delete(s.blocks, id) }
}

// failOnBreach ends the test if one of the simulation's checks has failed.
func (s *script) failOnBreach() {
	s.t.Helper()
	if err := s.Err(); err != nil {
		s.t.Fatal(err)
	}
}

func (s *script) wait(d time.Duration) {
	s.t.Helper()
	s.Run(d)
	s.failOnBreach()
}

// until fails the test if the script does not reach the state that it is about.
func (s *script) until(what string, reached func() bool) {
	s.t.Helper()
	s.await(what, settleLimit, reached)
	s.failOnBreach()
}

func (s *script) chain() *config.Route { return s.config.Route(1) }

func (s *script) storedKey() record.Key {
	return record.Key{Bucket: s.bucketID(s.key), Name: s.key.Name}
}

// shows returns the key's record on one server.
func (s *script) shows(n *node) *record.Record { return new(s.recordOf(n.store, s.storedKey())) }

func (s *script) owners() (a, b, c *node) {
	owners := s.chain().Last().Owners
	for _, id := range owners {
		s.engaged[s.node(id)] = true
	}
	return s.node(owners[0]), s.node(owners[1]), s.node(owners[2])
}

// outsider returns a server that is in none of the route's windows, and that has had no part in the script.
func (s *script) outsider() *node {
	owners := config.OwnersOf(append(plannedWindows(s.chain()), s.chain().Windows...))
	for _, n := range s.nodes {
		if !s.engaged[n] && !slices.Contains(owners, n.id) {
			s.engaged[n] = true
			return n
		}
	}
	s.t.Fatal("the script needs more servers")
	return nil
}

// plan orders a move that leaves the script time to set the scene. It returns the servers that will join.
func (s *script) plan(m api.Move) (joining []*node) {
	s.t.Helper()
	m.Bucket, m.In = filesBucket, 4*aWhile
	s.outside.Do(time.Minute, func() {
		if _, err := s.operator().Move(m); err != nil {
			s.Fail(err)
		}
	})
	s.failOnBreach()
	for _, id := range s.chain().Planned[0].Owners {
		if !s.chain().Last().Owners.Has(id) {
			joining = append(joining, s.node(id))
		}
	}
	return joining
}

// openUnsettled lets the planned window open, and keeps it from settling until the function that it returns is called.
func (s *script) openUnsettled() (settle func()) {
	s.t.Helper()
	s.until("fixing the window", func() bool { return len(s.chain().Planned) == 0 })
	s.wait(100 * ms) // for every server to hear of it
	restartLedger := s.stopLedger()
	s.wait(s.chain().Last().Start.Std().Sub(s.Now()) + time.Second)
	return func() {
		s.t.Helper()
		restartLedger()
		s.awaitSettled()
	}
}

func (s *script) awaitSettled() {
	s.t.Helper()
	s.until("settling", func() bool { return len(s.chain().Planned) == 0 && s.chain().Settled == s.chain().Last().Num })
	s.wait(100 * ms) // for every server to hear of it
}

func (s *script) awaitComplete() {
	s.t.Helper()
	s.until("completing", func() bool { return len(s.chain().Planned) == 0 && s.chain().Floor() == s.chain().Last().Num })
}

// beginPut gives a write to a coordinator, and does not wait for it.
func (s *script) beginPut(n *node, conditional bool) *call {
	c := s.newWrite(s.key, false, conditional)
	s.write(n, c, func(bool) {})
	return c
}

func (s *script) awaitOK(what string, c *call) {
	s.t.Helper()
	s.until(what, func() bool { return c.Outcome == history.OK })
}

func (s *script) put() *call {
	s.t.Helper()
	c := s.beginPut(s.outsider(), false)
	s.awaitOK("a put", c)
	s.wait(100 * ms) // for its third copy
	return c
}

// putLone leaves a put's record on one owner alone. Its coordinator dies.
func (s *script) putLone(owner *node, conditional bool) *call {
	s.t.Helper()
	n := s.outsider()
	s.block(commits().from(n).notTo(owner))
	c := s.beginPut(n, conditional)
	s.until("sending a lone record", func() bool { return s.valueOf(s.shows(owner)) == c.Value })
	s.kill(n)
	return c
}

// beginGet starts a read that hears nothing from some servers.
func (s *script) beginGet(n *node, unheard ...*node) *call {
	s.block(queries().from(n).to(unheard...))
	c := s.newCall(s.key, history.Get)
	s.runGet(n, c, func(bool) {})
	return c
}

// read returns what a read finds that hears nothing from some servers.
func (s *script) read(unheard ...*node) history.Value {
	s.t.Helper()
	c := s.beginGet(s.outsider(), unheard...)
	s.awaitOK("a get", c)
	s.wait(ms) // or the history would take the next request for a concurrent one
	return c.Value
}

// mustRead is for steps on which the rest of the script rests.
func (s *script) mustRead(want *call, unheard ...*node) {
	s.t.Helper()
	if got := s.read(unheard...); got != want.Value {
		s.t.Fatalf("the script needs a read to find value %v, and it found %v", want.Value, got)
	}
}

// keepInline makes every put small. An owner with a blob to reclaim reads the key, and so writes a lone record back.
func (s *script) keepInline() { s.pBlob = 0 }
