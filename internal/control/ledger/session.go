package ledger

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/assert"
)

// The keys in etcd. Each delta overwrites headKey, so etcd's count of writes to it gives the config version.
// Each member puts the version that it has synced under its address.
const (
	headKey      = "head"
	syncedPrefix = "synced/"
)

const announceTimeout = time.Second

// ticket is all that a member needs to enter an epoch.
type ticket struct {
	Founding bool
	Token    string   // makes the etcd cluster and its first identities unique
	Peers    []string // the members that have an identity in it
	Origin   config.Version
	// History is what etcd held at Revision, and Synced what the members had synced by then.
	History  history
	Revision int64
	Synced   map[string]config.Version
	Lost     []string // as declared before the epoch
}

// session is one member's time in one etcd cluster, under one identity. It implements control.Ledger.
type session struct {
	self    string
	members []string
	epoch   epoch
	origin  config.Version           // the version that the epoch began with
	lost    atomic.Pointer[[]string] // as last declared
	moved   sync.Map                 // by name, the address of a server that has had another than the config's
	net     wire.Network
	log     *slog.Logger
	archive *archive
	etcd    *embed.Etcd
	client  *clientv3.Client
	ctx     context.Context
	end     context.CancelCauseFunc
	tasks   sync.WaitGroup

	reconfiguring sync.Mutex
	commonFormat  atomic.Uint32          // a format.Level, as of the last poll of the members
	problem       atomic.Pointer[string] // why a released version is not shown, if that has lasted

	mu       sync.Mutex
	progress progress
	changed  chan struct{} // closed when progress is replaced
}

// progress is how far a session has followed etcd. It is immutable.
type progress struct {
	revision int64
	synced   map[string]config.Version // by member
	// A version is released once a majority has synced it in this epoch. Nobody may see it before: any later epoch
	// is founded by a majority, and so begins with every released version.
	released    config.Version
	anyReleased bool
	// A released version is shown once servers have noted it.
	shown    config.Version
	anyShown bool
}

func startSession(ctx context.Context, o *Options, net wire.Network, a *archive, t ticket, keyFile string) (*session, error) {
	if err := a.promise(t.History.Epoch); err != nil {
		return nil, err
	}
	e, err := startEtcd(o, t, keyFile)
	if err != nil {
		return nil, err
	}
	s := &session{
		self: o.Self, members: o.Members, epoch: t.History.Epoch, origin: t.Origin, net: net, log: o.Log,
		archive: a, etcd: e, client: v3client.New(e.Server), changed: make(chan struct{}),
	}
	s.lost.Store(&t.Lost)
	s.ctx, s.end = context.WithCancelCause(ctx)
	s.tasks.Go(func() { s.end(s.follow(t)) })
	s.tasks.Go(func() {
		select {
		case <-e.Server.StopNotify():
			s.end(errors.New("the others have replaced this member's identity"))
		case <-s.ctx.Done():
		}
	})
	return s, nil
}

// close returns once the session has stopped voting and writing, for good.
func (s *session) close() {
	s.end(nil)
	s.etcd.Server.HardStop() // Close alone would wait to hand over the leadership
	s.tasks.Wait()
	_ = s.client.Close() // it reports only its own cancellation
	s.etcd.Close()
	_ = os.RemoveAll(s.etcd.Config().Dir) // only to free the space: startEtcd makes sure
}

// follow copies etcd's deltas into the archive.
func (s *session) follow(t ticket) error {
	// A read succeeds once etcd has committed something, which proves that a majority has promised this epoch.
	// Until then the archive must not claim it: a failed founding and a later one may share a number.
	if !s.awaitFirstRead() {
		return nil
	}
	promised := s.archive.contents().promised
	assert.That(s.epoch == promised, "the epoch %d that the archive takes is the promised one, %d", s.epoch, promised)
	if err := s.archive.replace(t.History); err != nil {
		return err
	}
	synced := map[string]config.Version{}
	maps.Copy(synced, t.Synced)
	s.publish(t.Revision, synced)
	s.tasks.Go(s.announce)
	s.tasks.Go(s.show)

	for batch := range s.client.Watch(s.ctx, "", clientv3.WithPrefix(), clientv3.WithRev(t.Revision+1)) {
		if err := batch.Err(); err != nil {
			return err
		}
		if len(batch.Events) == 0 {
			continue
		}
		var deltas [][]byte
		have := s.archive.contents().version()
		for _, e := range batch.Events {
			if member, ok := strings.CutPrefix(string(e.Kv.Key), syncedPrefix); ok {
				synced[member] = max(synced[member], config.Version(binary.BigEndian.Uint64(e.Kv.Value)))
			} else if v := s.origin + config.Version(e.Kv.Version); v > have {
				last := have + config.Version(len(deltas))
				assert.That(v == last+1, "config version %d follows %d without a gap", v, last)
				deltas = append(deltas, e.Kv.Value)
			}
		}
		if len(deltas) > 0 {
			if err := s.archive.append(deltas); err != nil {
				return err
			}
		}
		s.publish(batch.Events[len(batch.Events)-1].Kv.ModRevision, synced)
	}
	return errors.New("etcd has stopped")
}

// awaitFirstRead reports whether this member caught up with a leader before the session ended. etcd's own sign of being ready
// can take 6 s: it waits for a proposal, which a joiner drops when it installs its first snapshot.
func (s *session) awaitFirstRead() bool {
	for {
		if _, err := s.Latest(); err == nil {
			return true
		}
		if !sleep(s.ctx, pollEvery) {
			return false
		}
	}
}

// awaitVote reports whether this member got its vote before the session ended.
func (s *session) awaitVote() bool {
	for {
		if self := s.etcd.Server.Cluster().Member(s.etcd.Server.MemberID()); self != nil && !self.IsLearner {
			return true
		}
		if !sleep(s.ctx, pollEvery/10) {
			return false
		}
	}
}

func (s *session) publish(revision int64, synced map[string]config.Version) {
	s.update(func(p *progress) {
		p.revision, p.synced = revision, maps.Clone(synced)
		if spare := len(synced) - majority(s.members); spare >= 0 {
			p.released, p.anyReleased = slices.Sorted(maps.Values(synced))[spare], true
		}
	})
}

func (s *session) update(change func(*progress)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.progress
	change(&p)
	assert.That(p.released >= s.progress.released, "released version %d >= the earlier %d", p.released, s.progress.released)
	close(s.changed)
	s.progress, s.changed = p, make(chan struct{})
}

func (s *session) current() progress {
	p, _ := s.watchProgress()
	return p
}

func (s *session) watchProgress() (_ progress, changed <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.progress, s.changed
}

// await returns the first progress that is ok, or the last one and why the wait ended.
func (s *session) await(ctx context.Context, ok func(progress) bool) (progress, error) {
	for {
		p, changed := s.watchProgress()
		if ok(p) {
			return p, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return p, context.Cause(ctx)
		}
	}
}

func (s *session) awaitRelease(ctx context.Context, v config.Version) (progress, error) {
	return s.await(ctx, func(p progress) bool { return p.anyReleased && p.released >= v })
}

// announce tells the others, through etcd, each time that this member's archive has synced a later version.
func (s *session) announce() {
	for s.ctx.Err() == nil {
		v := s.archive.contents().version()
		ctx, cancel := context.WithTimeout(s.ctx, announceTimeout)
		_, err := s.client.Put(ctx, syncedPrefix+s.self, string(number(v)))
		cancel()
		if err != nil {
			sleep(s.ctx, pollEvery)
			continue
		}
		_, _ = s.await(s.ctx, func(progress) bool { return s.archive.contents().version() > v })
	}
}

// admit gives a member a new identity in this epoch.
func (s *session) admit(joiner string) (ticket, error) {
	if !s.Leads() || joiner == s.self || !slices.Contains(s.members, joiner) {
		return ticket{}, errors.New("only the leader admits, and only another member")
	}
	ctx, cancel := context.WithTimeout(s.ctx, requestTimeout)
	defer cancel()
	// The joiner's archive will be replaced, so the ticket must have every version that the joiner may have announced as synced.
	latest, err := s.Latest()
	if err != nil {
		return ticket{}, err
	}
	p, err := s.awaitRelease(ctx, latest)
	if err != nil {
		return ticket{}, err
	}
	s.reconfiguring.Lock()
	defer s.reconfiguring.Unlock()
	peers, err := replaceIdentity(ctx, s.etcd.Server, s.members, joiner)
	// The archive may be ahead of p. The joiner skips the deltas that it gets twice.
	return ticket{Peers: peers, Origin: s.origin, History: s.archive.contents().history, Revision: p.revision, Synced: p.synced, Lost: *s.lost.Load()}, err
}

func (s *session) promote() {
	if s.Leads() && s.reconfiguring.TryLock() {
		defer s.reconfiguring.Unlock()
		ctx, cancel := context.WithTimeout(s.ctx, announceTimeout)
		defer cancel()
		promoteLearners(ctx, s.etcd.Server)
	}
}
