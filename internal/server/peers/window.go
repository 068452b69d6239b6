package peers

import (
	"errors"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/assert"
	"baton.example/baton/internal/sys/turns"
)

const (
	// windowWork is what may be in flight to one server for one errand: 512 small calls, or 16 whole blobs.
	windowWork = 16 << 20
	// These bound the calls that wait for one window.
	fewWaiters, mostWaiters = 16, 4096
)

// windows bound the clients' work that is in flight to one server. Without them, a server that is slow would gather
// calls from all the others, and serve them in order of arrival, long after their callers had left.
//
// Each errand has its own, so that a slow disk holds up no read. No handler waits for a call that a window can hold back.
type windows [wire.ErrandCount]*turns.Queue

// windowOf returns the errand whose window a request counts in, or wire.Anything.
// A write's first query shares one with the commits, so that no write begins while an owner has many to sync.
func windowOf(req *wire.Request) wire.Errand {
	switch q := req.Query; {
	case req.List != nil, q != nil && q.Intent == wire.Look:
		return wire.ReadingRecords
	case req.Commit != nil, q != nil && !req.Urgent():
		return wire.WritingRecords
	case req.GetCopy != nil:
		return wire.ReadingBytes
	case req.Copy() != nil:
		return wire.WritingBytes
	}
	return wire.Anything
}

func (w *windows) isFull(e wire.Errand) bool {
	return w[e] != nil && w[e].Load().UnderWay >= windowWork
}

func (p *Peers) window(id config.ServerID, e wire.Errand) *turns.Queue {
	p.mu.Lock()
	defer p.mu.Unlock()
	w := &p.peer(id).windows
	if w[e] == nil {
		w[e] = turns.New(p.Runtime, turns.Options{Fits: turns.Width(windowWork), FewWaiters: fewWaiters, MostWaiters: mostWaiters})
	}
	return w[e]
}

// place is a call's share of a window. The zero place is in none.
type place struct {
	window *turns.Queue
	work   turns.Work
}

func (s place) leave() {
	if s.window != nil {
		s.window.Leave(&turns.Turn{Work: s.work})
	}
}

// Send is wire.Network's Send, by server id. A call to this server skips the network, and its timeout holds only in queues.
// While the server's window is full, the call waits for its bucket's turn, and may fail with turns.ErrRefused.
func (p *Peers) Send(to config.ServerID, req wire.Request, timeout time.Duration, done func(*wire.Reply, error)) {
	e := windowOf(&req)
	if e == wire.Anything {
		p.send(to, errandOf(&req), &req, timeout, place{}, done)
		return
	}
	var at place
	turn := turns.Turn{Bucket: uint64(req.Team()), Work: turns.Work(req.Work()), Patience: timeout}
	turn.Begun = req.Copy() != nil // its blob has had a turn, and would be left with two copies
	if to != p.Self {
		at = place{p.window(to, e), turn.Work}
	}
	switch {
	case at.window == nil:
	case req.Urgent():
		at.window.Begin(&turn)
	case !at.window.TryEnter(&turn):
		p.sendInTurn(to, &req, turn, at, done)
		return
	}
	req.Left = timeout
	p.send(to, errandOf(&req), &req, timeout, at, done)
}

func (p *Peers) sendInTurn(to config.ServerID, req *wire.Request, turn turns.Turn, at place, done func(*wire.Reply, error)) {
	assert.True(req.Commit == nil, "no commit waits for a window")
	held := req.Payload.Share()
	req.Payload = held
	deadline := p.Runtime.Elapsed() + turn.Patience
	p.Runtime.Go(func() {
		defer held.Release()
		switch err := at.window.Enter(&turn); {
		case errors.Is(err, turns.ErrExpired):
			done(nil, wire.ErrTimeout)
		case err != nil:
			done(nil, err)
		default:
			req.Left = max(deadline-p.Runtime.Elapsed(), time.Millisecond)
			p.send(to, errandOf(req), req, req.Left, at, done)
		}
	})
}
