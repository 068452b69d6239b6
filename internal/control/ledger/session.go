package ledger

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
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
// Each member puts its announcement under its address.
const (
	headKey      = "head"
	syncedPrefix = "synced/"
)

const announceTimeout = time.Second

// announcement is the version that a member has synced, and the last for which it has the servers' receipts, if any.
type announcement struct {
	synced, noted config.Version
	anyNoted      bool
}

func (a announcement) encode() string {
	if !a.anyNoted {
		return string(number(a.synced))
	}
	return string(number(a.synced)) + string(number(a.noted))
}

func decodeAnnouncement(b []byte) announcement {
	a := announcement{synced: config.Version(binary.BigEndian.Uint64(b)), anyNoted: len(b) > 8}
	if a.anyNoted {
		a.noted = config.Version(binary.BigEndian.Uint64(b[8:]))
	}
	return a
}

// admission is all that a member needs to enter an epoch.
type admission struct {
	Founding bool
	Token    string   // makes the etcd cluster and its first identities unique
	Peers    []string // the members that have an identity in it
	Origin   config.Version
	// History is what etcd held at Revision, and Synced what the members had synced by then.
	History  history
	Revision int64
	Synced   map[string]config.Version
	Shown    config.Version // 0 if none is known to be
	Lost     []string       // as declared before the epoch
	// Sealed says that etcd has held no plain delta in this epoch but the first of a cluster, which names nothing of its users.
	Sealed bool
	// Unused are retired secrets under which no member has sealed anything in this epoch.
	Unused []clusterID
}

// session is one member's time in one etcd cluster, under one identity. It implements control.Ledger.
type session struct {
	self    string
	members []string
	epoch   epoch
	origin  config.Version                   // the version that the epoch began with
	lost    atomic.Pointer[[]string]         // as last declared
	moved   atomic.Pointer[addresses]        // as of the last poll of the members
	polled  atomic.Pointer[[]answer[status]] // the answers to that poll
	net     wire.Network
	log     *slog.Logger
	archive *archive
	etcd    *embed.Etcd
	client  *clientv3.Client
	ctx     context.Context
	end     context.CancelCauseFunc
	tasks   sync.WaitGroup

	reconfiguring sync.Mutex
	allSealed     atomic.Bool                 // as admission.Sealed
	unused        atomic.Pointer[[]clusterID] // as admission.Unused
	ended         atomic.Pointer[time.Time]   // when ctx did
	commonFormat  atomic.Uint32               // a format.Level, as of the last poll of the members
	problem       atomic.Pointer[string]      // why a released version is not shown, if that has lasted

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
	// noted is what this member announces: the last version for which it has enough receipts.
	noted    config.Version
	anyNoted bool
	// A version is shown once etcd has any member's announcement that it is noted.
	shown    config.Version
	anyShown bool
}

func (p progress) shows(v config.Version) bool { return p.anyShown && p.shown >= v }

func startSession(ctx context.Context, o *Options, net wire.Network, a *archive, t admission, keyFile string) (*session, error) {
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
	s.allSealed.Store(t.Sealed)
	s.unused.Store(&t.Unused)
	s.moved.Store(&addresses{})
	s.ctx, s.end = context.WithCancelCause(ctx)
	context.AfterFunc(s.ctx, func() { s.ended.Store(new(time.Now())) })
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
func (s *session) follow(t admission) error {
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
	announced := map[string]announcement{}
	for member, v := range t.Synced {
		announced[member] = announcement{synced: v, noted: t.Shown, anyNoted: t.Shown > 0}
	}
	s.publish(t.Revision, announced)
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
				a := decodeAnnouncement(e.Kv.Value)
				a.synced = max(a.synced, announced[member].synced)
				announced[member] = a
			} else if v := s.origin + config.Version(e.Kv.Version); v > have {
				last := have + config.Version(len(deltas))
				assert.That(v == last+1, "config version %d follows %d without a gap", v, last)
				delta, err := openConfig(s.archive.ring, e.Kv.Value)
				if err != nil {
					return fmt.Errorf("config version %d: %w", v, err)
				}
				if v > 1 && !isSealed(e.Kv.Value) {
					s.allSealed.Store(false)
				}
				deltas = append(deltas, delta)
			}
		}
		if len(deltas) > 0 {
			if err := s.archive.append(deltas); err != nil {
				return err
			}
		}
		s.publish(batch.Events[len(batch.Events)-1].Kv.ModRevision, announced)
	}
	return errors.New("etcd has stopped")
}

// awaitFirstRead reports whether this member caught up with a leader before the session ended. etcd's own sign of being ready
// can take 6 s: it waits for a proposal, which a joiner drops when it installs its first snapshot.
func (s *session) awaitFirstRead() bool {
	for {
		if _, _, err := s.head(); err == nil {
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

func (s *session) publish(revision int64, announced map[string]announcement) {
	s.update(func(p *progress) {
		p.revision, p.synced = revision, map[string]config.Version{}
		for member, a := range announced {
			p.synced[member] = a.synced
			p.shown, p.anyShown = max(p.shown, a.noted), p.anyShown || a.anyNoted
		}
		if spare := len(p.synced) - majority(s.members); spare >= 0 {
			p.released, p.anyReleased = slices.Sorted(maps.Values(p.synced))[spare], true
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

// announce tells the others, through etcd, each time that this member has synced a later version or has had one noted.
func (s *session) announce() {
	news := func(p progress) announcement {
		return announcement{synced: s.archive.contents().version(), noted: p.noted, anyNoted: p.anyNoted}
	}
	for key := syncedPrefix + s.self; s.ctx.Err() == nil; {
		a := news(s.current())
		ctx, cancel := context.WithTimeout(s.ctx, announceTimeout)
		// Neither a put that lands late nor a restarted member's first may take back that a version is noted.
		_, err := s.client.Txn(ctx).
			If(clientv3.Compare(clientv3.Value(key), ">", a.encode())).
			Else(clientv3.OpPut(key, a.encode())).Commit()
		cancel()
		if err != nil {
			sleep(s.ctx, pollEvery)
			continue
		}
		_, _ = s.await(s.ctx, func(p progress) bool { return news(p) != a })
	}
}

// admit gives a member a new identity in this epoch.
func (s *session) admit(joiner string) (admission, error) {
	if !s.Leads() || joiner == s.self || !slices.Contains(s.members, joiner) {
		return admission{}, errors.New("only the leader admits, and only another member")
	}
	ctx, cancel := context.WithTimeout(s.ctx, requestTimeout)
	defer cancel()
	// The joiner's archive will be replaced, so the admission must have every version that the joiner may have announced as synced.
	latest, _, err := s.head()
	if err != nil {
		return admission{}, err
	}
	p, err := s.await(ctx, func(p progress) bool { return p.anyReleased && p.released >= latest })
	if err != nil {
		return admission{}, err
	}
	s.reconfiguring.Lock()
	defer s.reconfiguring.Unlock()
	peers, err := replaceIdentity(ctx, s.etcd.Server, s.members, joiner)
	// The archive may be ahead of p. The joiner skips the deltas that it gets twice.
	return admission{
		Peers: peers, Origin: s.origin, History: s.archive.contents().history,
		Revision: p.revision, Synced: p.synced, Shown: p.shown, Lost: *s.lost.Load(), Sealed: s.allSealed.Load(), Unused: *s.unused.Load(),
	}, err
}

func (s *session) promote() {
	if s.Leads() && s.reconfiguring.TryLock() {
		defer s.reconfiguring.Unlock()
		ctx, cancel := context.WithTimeout(s.ctx, announceTimeout)
		defer cancel()
		promoteLearners(ctx, s.etcd.Server)
	}
}
