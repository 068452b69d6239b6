package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/feed"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/rpc"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/keyfile"
	"baton.example/baton/internal/sys/assert"
	"baton.example/baton/internal/sys/durable"
	"baton.example/baton/internal/sys/env"
)

const (
	pollEvery = 100 * time.Millisecond
	// relistenFor is how long a version that was claimed before a declaration of losses still counts. It may have been
	// a lost server's. One that is alive claims it again meanwhile.
	relistenFor = 5 * time.Second
)

// member is either waiting, or in a session.
type member struct {
	Options
	ctx     context.Context
	fail    context.CancelCauseFunc
	net     wire.Network
	archive *archive
	routes  map[string]wire.Handler
	keyFile string // for etcd
	retired []clusterID
	unable  time.Time // when seek last found that this member could not found an epoch

	entering sync.Mutex // held from the end of a wait until session is set or the next wait has begun

	mu         sync.Mutex
	waiting    nonce
	session    *session
	began      time.Time    // when it last began to enter a session
	renews     epoch        // the last that it has ended for a retired secret
	handler    wire.Handler // nil until the session has a released version and a vote
	controller string       // another member that led at the last poll
	heard      config.Version
	heardOnce  config.Version // before the last declaration
	declared   time.Time
	moved      map[string]string
	lost       []string
	problem    string
	cluster    config.ClusterID // of the archive, when the last wait began
}

// Run runs a control member until ctx ends, its disk fails, or it finds the config in a format that it does not speak.
func Run(ctx context.Context, o Options) error {
	if err := o.check(); err != nil {
		return err
	}
	listener, err := listen(o.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	o.Listen = listener.Addr().String()
	claim, err := durable.Claim(o.Dir)
	if err != nil {
		return err
	}
	defer claim.Close()

	// etcd takes its key only from a file. In the directory, that would make a member of whoever had a copy.
	_, _, key := o.Secret.PEM()
	keyFile, removeKey, err := hideInFile(key)
	if err != nil {
		return err
	}
	defer removeKey()

	running, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	a, err := openArchive(filepath.Join(o.Dir, "config"), clusterIDs(o.Secret), keyfile.RingOf(o.Secret, o.Plain), o.Log, fail)
	if err != nil {
		return err
	}
	defer a.close()
	client := rpc.NewClient(o.Secret.TLS())
	context.AfterFunc(running, client.Close)

	m := &member{Options: o, ctx: running, fail: fail, net: client, archive: a, keyFile: keyFile, routes: map[string]wire.Handler{}, moved: map[string]string{}}
	m.retired = idsOf(o.Secret.Retired())
	statusCommand().route(m.routes, m.status)
	fetchCommand().route(m.routes, m.fetch)
	foundCommand().route(m.routes, func(f founding) (bool, error) { return true, m.enter(f.Waiting, f.Ticket) })
	admitCommand().route(m.routes, m.admit)
	m.wait()
	defer rpc.Serve(listener, o.Secret.TLS(), m.handle).Close()
	for s := m.seek(); s != nil; s = m.seek() {
		m.serve(s)
	}
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(running)
}

// listen also checks that etcd will be able to.
func listen(address string) (net.Listener, error) {
	raft, err := raftAddress(address)
	if err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	l, err := net.Listen("tcp", raft)
	if err != nil {
		return nil, fmt.Errorf("a control member also needs the port after its own: %w", err)
	}
	_ = l.Close()
	return net.Listen("tcp", address)
}

func (m *member) handle(req *wire.Request) *wire.Reply {
	if req.Admin != nil && m.routes[req.Admin.Command] != nil {
		return m.routes[req.Admin.Command](req)
	}
	m.mu.Lock()
	if req.Watch != nil && m.session != nil {
		// A server brings its receipt to a member that it knows to be removed.
		if n, err := feed.DecodeReceipt(req.Attachment); err == nil {
			m.session.heed(n)
		}
	}
	if w := req.Watch; w != nil && w.MovedTo != "" {
		m.moved[w.Name] = w.MovedTo
	} else if w != nil {
		delete(m.moved, w.Name)
	}
	handler, problem, controller := m.handler, m.problem, m.controller
	if m.waiting != 0 {
		m.heard = max(m.heard, req.From.Config)
		if req.Watch != nil {
			m.heard = max(m.heard, req.Watch.Have)
		}
	}
	m.mu.Unlock()
	if handler != nil {
		reply := handler(req)
		if reply.Status != wire.NotLeader {
			return reply
		}
		problem = reply.Problem
	}
	if problem != wire.WriteInDoubt && m.hangs() {
		problem = errHangs.Error()
	}
	return wire.PassOn(env.Real(0), m.net, controller, req, problem)
}

// status fails while the disk hangs, so that the others count this member as absent.
func (m *member) status(lost []string) (status, error) {
	if m.hangs() {
		return status{}, errHangs
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(lost) > 0 && m.waiting != 0 && !slices.Equal(lost, m.lost) {
		m.Log.Warn("an operator has declared these lost for good", "lost", lost)
		m.lost, m.declared, m.heardOnce, m.heard = lost, time.Now(), max(m.heardOnce, m.heard), 0
	}
	if len(lost) > 0 && m.session != nil {
		m.session.lost.Store(&lost)
	}
	if time.Since(m.declared) > relistenFor {
		m.heardOnce = 0
	}
	c, problem := m.archive.contents(), m.problem
	if m.session != nil {
		problem = *cmp.Or(m.session.problem.Load(), &problem)
	}
	return status{
		Members: m.Members, Waiting: m.waiting, Leads: m.handler != nil && m.session.Leads(), Rank: c.rank(), Promised: c.promised,
		Heard: max(m.heard, m.heardOnce), Lost: m.lost, Problem: problem, Formats: format.Spoken(), Cluster: m.cluster,
		Moved: maps.Clone(m.moved), Admits: m.session != nil && m.session.Leads(),
		Unshown: m.session != nil && m.session.current().shown < c.version(), Encrypted: m.session != nil && !m.session.isPlain(),
		Retired: m.retired, Stale: m.session != nil && m.session.mayOpenWith(m.retired), Renews: m.renews,
	}, nil
}

func (m *member) hangs() bool {
	if m.archive.hangs() {
		return true
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.isStuck()
}

// isStuck reports whether the member has been entering or leaving a session for too long. etcd's own files can hold that up,
// with no write to the archive under way. It would pass for a member of an epoch, and keep the next from being founded.
// The caller holds mu.
func (m *member) isStuck() bool {
	if m.session == nil {
		return m.waiting == 0 && time.Since(m.began) > hungAfter
	}
	ended := m.session.ended.Load()
	return ended != nil && time.Since(*ended) > hungAfter
}

var errMovedOn = errors.New("the member has moved on")

func (m *member) fetch(waiting nonce) (history, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if waiting != m.waiting {
		return history{}, errMovedOn
	}
	return m.archive.contents().history, nil
}

func (m *member) admit(joiner string) (admission, error) {
	m.mu.Lock()
	s := m.session
	m.mu.Unlock()
	if s == nil {
		return admission{}, errMovedOn
	}
	return s.admit(joiner)
}

// wait puts the member in the waiting state, under a new nonce.
func (m *member) wait() {
	cluster := m.archive.contents().cluster()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.waiting, m.session, m.cluster = nonce(rand.Uint64()|1), nil, cluster
}

// enter starts a session, if the member is still in the wait that the nonce names. Its archive has then not changed
// since the founder asked for its status.
func (m *member) enter(waiting nonce, t admission) error {
	m.entering.Lock()
	defer m.entering.Unlock()
	m.mu.Lock()
	ok := waiting != 0 && waiting == m.waiting && t.History.Epoch >= m.archive.contents().promised && m.ctx.Err() == nil
	if ok {
		m.waiting, m.began = 0, time.Now()
	}
	m.mu.Unlock()
	if !ok {
		return errMovedOn
	}
	s, err := startSession(m.ctx, &m.Options, m.net, m.archive, t, m.keyFile)
	if err != nil {
		m.wait()
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	assert.True(m.session == nil, "a member is in one session at a time")
	m.session, m.heard, m.heardOnce, m.lost, m.problem = s, 0, 0, nil, ""
	return nil
}

// serve runs the service for as long as the session lasts.
func (m *member) serve(s *session) {
	s.tasks.Go(func() { s.end(m.watchEpoch(s)) })
	s.tasks.Go(func() { s.end(m.renewIfStale(s)) })
	// A member that serves counts as ready, and an operator may then stop the next. So it must have its vote.
	if p, err := s.awaitShown(s.ctx, s.origin); err == nil && s.awaitVote() {
		m.Log.Info("in the control plane", "epoch", s.epoch, "config", p.shown)
		handler, stop := m.Serve(s)
		m.setHandler(handler)
		<-s.ctx.Done()
		m.setHandler(nil)
		stop()
	}
	if m.ctx.Err() == nil {
		m.Log.Warn("leaving the control plane, to join again", "epoch", s.epoch, "reason", context.Cause(s.ctx))
	}
	s.close()
	m.wait()
}

func (m *member) setHandler(h wire.Handler) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.handler = h
}

// sleep reports whether ctx is still alive after d.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
