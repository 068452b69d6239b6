// Package audit is what a server tells operators about files as a whole: it runs the pages of an audit, counts the
// files that are marked as lost, and finds the garbage that its notes name. Rule D6 is in package object.
package audit

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/feed"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/store/records"
	"baton.example/baton/internal/sys/env"
)

const (
	// answerWithin is how long a request waits for its page. The sender then asks again, and so knows that the server lives.
	answerWithin = time.Second
	// abandonAfter is how long a page is worked on, or kept, after it was last asked for.
	abandonAfter = 10 * time.Second
	maxPages     = 8
)

// Options are the parts of a booted server that an Auditor needs.
type Options struct {
	Runtime env.Runtime
	Tasks   *env.Group
	Feed    *feed.Feed
	Store   *records.Store
	Objects *object.Service
	// Stranded is the holder's.
	Stranded func() []wire.GroupCode
}

// Auditor is safe for concurrent use.
type Auditor struct {
	Options
	lost    atomic.Pointer[[]wire.RouteLoss]
	garbage atomic.Int64
	wanted  config.Time

	mu    sync.Mutex
	pages map[uint64]*page
}

// page is the work on one request, which may take minutes if its files are large.
type page struct {
	asked atomic.Int64 // when it was last asked for
	done  env.Latch
	reply wire.Reply // once done
}

// New returns an Auditor that has not begun to count.
func New(o Options) *Auditor {
	a := &Auditor{Options: o, pages: map[uint64]*page{}}
	a.lost.Store(new([]wire.RouteLoss))
	return a
}

// Page answers an Audit.
func (a *Auditor) Page(q *wire.Audit) *wire.Reply {
	if _, ok := a.Feed.Await(q.Config, answerWithin); !ok {
		return wire.Fail(fmt.Errorf("config %d has not arrived", q.Config))
	}
	p := a.find(q)
	if p == nil {
		return wire.Fail(fmt.Errorf("%d other audits are under way", maxPages))
	}
	if !p.done.Wait(a.Runtime, answerWithin) {
		return &wire.Reply{Status: wire.NotReady}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.pages, q.ID)
	return new(p.reply)
}

// find starts the page unless it is under way. It returns nil if too many others are.
func (a *Auditor) find(q *wire.Audit) *page {
	a.mu.Lock()
	defer a.mu.Unlock()
	p := a.pages[q.ID]
	if p == nil {
		for id, other := range a.pages {
			if other.done.IsOpen() && a.abandoned(other) {
				delete(a.pages, id)
			}
		}
		if len(a.pages) == maxPages {
			return nil
		}
		p = new(page)
		a.pages[q.ID] = p
		defer a.Runtime.Go(func() { a.work(p, q) }) // not one of Tasks: it may wait long for a quorum, and must not hold up a stop
	}
	p.asked.Store(int64(a.Runtime.Elapsed()))
	return p
}

func (a *Auditor) work(p *page, q *wire.Audit) {
	defer p.done.Open()
	result, err := checkPage(a.Objects, q, func() bool { return a.abandoned(p) })
	if err != nil {
		p.reply = *wire.Fail(err)
		return
	}
	p.reply.Audit = result
}

func (a *Auditor) abandoned(p *page) bool {
	return a.Tasks.Stopped() || a.Runtime.Elapsed()-time.Duration(p.asked.Load()) > abandonAfter
}
