package handover

import (
	"cmp"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/feed"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/owner"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/pace"
)

const (
	// clockCheck bounds how late a window opens after the wall clock jumps.
	clockCheck = 250 * time.Millisecond
	// saveCursorsEvery bounds how much of its peers' logs a restarted server reads again.
	saveCursorsEvery = 10 * time.Second
)

// Options are the parts of a booted server that Handover needs.
type Options struct {
	Runtime env.Runtime
	Tasks   *env.Group
	Feed    *feed.Feed
	Owner   *owner.Owner
	Peers   *peers.Peers
	Changed *Changes
	// Displace and MarkBodyLost are the coordinator's.
	Displace, MarkBodyLost func(record.Key, record.Ballot, time.Duration) error
	Log                    *slog.Logger
}

// Handover is safe for concurrent use. Its lock is taken before the owner's, never after.
type Handover struct {
	Options
	self     config.ServerID
	inFlight inFlight
	turns    *turns
	behind   atomic.Bool

	mu          sync.Mutex
	assignments btree.Map[config.RouteID, *assignment]
	sources     btree.Map[config.ServerID, *source]
	// starts holds the next start of each route that has an assignment and a fixed window still to open.
	starts *btree.BTreeG[start]
	// fetching holds the assignments that have merged both other owners, and lack only inline bodies to finish.
	fetching btree.Map[config.RouteID, *assignment]
	finisher env.Signal
	suspects []record.Entry
}

type start struct {
	at    config.Time
	route config.RouteID
}

// New returns a Handover with no assignments. It learns of routes through Changed.
func New(o Options) *Handover {
	h := &Handover{Options: o, self: o.Peers.Self, finisher: o.Tasks.NewSignal()}
	h.turns = &turns{rt: o.Runtime, send: o.Peers.Send, ended: o.Tasks.Stopped}
	h.inFlight.keys = map[record.Key]*env.Latch{}
	h.starts = btree.NewBTreeGOptions(func(a, b start) bool {
		return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.route, b.route)) < 0
	}, btree.Options{NoLocks: true})
	return h
}

// Start begins the background work.
func (h *Handover) Start() {
	h.Tasks.Go(h.plan)
	h.Tasks.Go(h.healBodies)
	h.Tasks.Go(h.finish)
	h.Tasks.Go(func() {
		for h.Tasks.Tick(saveCursorsEvery) {
			h.Owner.SaveCursors()
			h.extendLog()
		}
	})
}

// extendLog keeps the changes that an absent owner has missed, so that it need not have its routes read whole.
// No floor rises without that owner, and its cursors are no older than the floor.
func (h *Handover) extendLog() {
	cfg, now := h.Feed.Current(), h.Peers.Now()
	var overdue time.Duration
	for _, id := range h.Owner.Held() {
		if r := cfg.Route(id); r != nil {
			overdue = max(overdue, time.Duration(now-r.Windows[0].Start)-cfg.Settings.RenewEvery)
		}
	}
	h.Owner.Store.ExtendLog(overdue)
}

// plan keeps the assignments up to date. It looks only at routes that have changed or whose next window has opened.
func (h *Handover) plan() {
	var turn uint64
	for loop := h.Peers.Pacer.Begin(pace.Pull); !h.Tasks.Stopped(); {
		wait := h.noteStarts()
		changed := h.Changed.take()
		for _, c := range changed {
			h.mu.Lock()
			h.assign(c.route)
			if a, _ := h.assignments.Get(c.route); a != nil && c.fenced {
				turn++
				a.turn = min(a.turn, turn)
			}
			h.mu.Unlock()
			loop.Step()
		}
		if len(changed) == 0 {
			h.Changed.signal.Wait(wait)
			loop = h.Peers.Pacer.Begin(pace.Pull)
		}
	}
}

// noteStarts marks the routes whose next window has opened, and returns how long it is until the next one does.
func (h *Handover) noteStarts() time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := h.Peers.Now()
	for {
		next, ok := h.starts.Min()
		if !ok {
			return env.Forever
		}
		if next.at > now {
			return min(time.Duration(next.at-now), env.UntilTick(h.Runtime, clockCheck))
		}
		h.starts.Delete(next)
		h.Changed.Add(next.route)
	}
}
