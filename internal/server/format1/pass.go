package format1

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/sys/env"
)

const (
	pageKeys = 64
	workers  = 8
	// leastPause is the pause between two passes. While they are stuck it doubles up to retryEvery,
	// or is ten times the length of a pass, up to longestPause.
	leastPause   = 250 * time.Millisecond
	retryEvery   = 30 * time.Second
	longestPause = 10 * time.Minute
	// sweepsPerErasure leaves a sweep most of erase-within to run in.
	sweepsPerErasure = 8
)

// pass is one walk over the keys of which this server has old chunks.
type pass struct {
	*Holder
	// sweepOnly leaves live files alone. So does a pass that has found no room, since it is the deleted files that make some.
	sweepOnly bool
	noRoom    atomic.Bool
	// ownShareDone has the routes through which an earlier pass has been. In the others, a server takes only its share of the keys.
	ownShareDone map[config.RouteID]bool

	mu sync.Mutex
	// routes has those that the pass has met, with the error for which it gave one up, so that it holds up no other.
	routes  map[config.RouteID]error
	retired int
	left    wire.OldBytes
}

// migrateAll makes passes until the server has no old chunks.
func (h *Holder) migrateAll() {
	ownShareDone := map[config.RouteID]bool{}
	for pause := time.Duration(0); h.Tasks.Sleep(pause); {
		began := h.Runtime.Elapsed()
		p := &pass{Holder: h, ownShareDone: ownShareDone, routes: map[config.RouteID]error{}}
		found, err := p.run()
		if err == nil {
			err = h.Store.FlushOld()
		}
		if err != nil {
			return // the store has failed, or the server is stopping
		}
		if !found {
			h.setStatus(nil)
			h.Log.Info("all bytes in format 1 have been migrated")
			return
		}
		for route, err := range p.routes {
			ownShareDone[route] = ownShareDone[route] || err == nil
		}
		p.left.Bytes = h.Store.OldBytes()
		h.setStatus(&p.left)
		if p.left.Stuck > 0 && p.retired == 0 {
			pause = max(leastPause, min(2*pause, retryEvery), min(10*(h.Runtime.Elapsed()-began), longestPause))
		} else {
			pause = leastPause
		}
	}
}

// sweepAll erases the old bytes of files that are deleted or replaced, for which a migration of weeks would come too late.
func (h *Holder) sweepAll() {
	for h.Tasks.Sleep(h.Feed.Current().Settings.EraseDeadline()/sweepsPerErasure) && h.Status() != nil {
		if _, err := (&pass{Holder: h, sweepOnly: true, routes: map[config.RouteID]error{}}).run(); err != nil {
			return
		}
	}
}

func (h *Holder) setStatus(status *wire.OldBytes) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.status = status
}

// run reports whether it found any key.
func (p *pass) run() (found bool, err error) {
	for from := (record.Key{}); ; found = true {
		keys, err := p.Store.OldKeys(from, pageKeys)
		if err != nil || len(keys) == 0 {
			return found, err
		}
		if !p.visitAll(keys) {
			return found, errStopped
		}
		p.forgetLapsedHolds()
		p.showProgress()
		from = keys[len(keys)-1].Next()
	}
}

// visitAll reports whether the server is still running. A visit may wait long for a quorum, and must not hold up a stop.
func (p *pass) visitAll(keys []record.Key) bool {
	var done env.Latch
	p.Runtime.Go(func() {
		env.Each(p.Runtime, keys, workers, p.visit)
		done.Open()
	})
	for !p.Tasks.Stopped() {
		if done.Wait(p.Runtime, leastPause) {
			return !p.Tasks.Stopped()
		}
	}
	return false
}

// showProgress keeps the last pass's problem until this one has ended, or has met more.
func (p *pass) showProgress() {
	if p.sweepOnly {
		return
	}
	status := *p.Status()
	if p.left.Stuck > status.Stuck {
		status = p.left
	}
	status.Bytes = p.Store.OldBytes()
	p.setStatus(&status)
}

func (p *pass) visit(k record.Key) {
	cfg := p.Feed.Current()
	route := cfg.RouteOf(k)
	switch {
	case p.Tasks.Stopped():
	case route == nil:
		if deleted := k.Bucket <= cfg.LastBucket; deleted {
			p.drop(k, nil)
		}
	case p.takes(k, cfg, route):
		f := &file{Holder: p.Holder, key: k, route: route, holders: cfg.OldHolders(route), rested: p.Runtime.Elapsed()}
		dead, err := f.retire(!p.sweepOnly && !p.noRoom.Load())
		if dead {
			p.drop(k, f.holders)
		}
		p.note(k, cfg, route, dead, err)
		f.rest()
	}
}

// takes shares a route's keys among its holders at first. What is left after that is anybody's, since the one whose
// share it was may be dead, or may lack the chunks.
func (p *pass) takes(k record.Key, cfg *config.Config, route *config.Route) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	err, met := p.routes[route.ID]
	if !met {
		p.routes[route.ID] = nil
	}
	if err != nil {
		return false
	}
	holders := cfg.OldHolders(route)
	return p.sweepOnly || p.ownShareDone[route.ID] || len(holders) == 0 || holders[record.Hash(k.Name)%uint64(len(holders))] == p.Peers.Self
}

// drop tells the holders without waiting for them. One that misses it finds the same proof by itself.
func (p *pass) drop(k record.Key, holders []config.ServerID) {
	req := wire.Request{DropOld: &wire.DropOld{Key: k}}
	for _, id := range holders {
		if id != p.Peers.Self {
			p.Peers.Send(id, req, callTimeout, func(*wire.Reply, error) {})
		}
	}
	if !p.Tasks.Stopped() {
		p.Drop(req.DropOld)
	}
}

func (p *pass) note(k record.Key, cfg *config.Config, route *config.Route, dead bool, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if dead {
		p.retired++
	}
	if err == nil || errors.Is(err, errRetired) || p.Tasks.Stopped() {
		return
	}
	damaged := errors.Is(err, errNoChunk) || errors.Is(err, errETag)
	switch {
	case errors.Is(err, blob.ErrFull):
		p.noRoom.Store(true)
	case !damaged:
		p.routes[route.ID] = err
	}
	if errors.Is(err, coord.ErrNotRenewed) {
		return
	}
	bucket, name := cfg.Bucket(k.Bucket).Name, fileOf(k).Name
	p.left.Stuck++
	if damaged || p.left.Problem == "" {
		p.left.Problem = fmt.Sprintf("%q in %s: %v", name, bucket, err)
	}
	if damaged {
		p.Log.Error("cannot migrate a file from format 1", "bucket", bucket, "key", name, "error", err)
	}
}
