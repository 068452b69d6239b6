package peers

import (
	"cmp"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/latency"
)

const (
	// hungAfter is how long a server may leave all the calls of an errand unanswered before it is taken to have failed.
	hungAfter = time.Second
	// probeEvery is how often a server that has failed or is full is asked whether it has recovered.
	probeEvery   = 500 * time.Millisecond
	probeTimeout = time.Second
	// askRoomEvery is how often a server that lacks room for a piece is asked again, while somebody has one for it.
	askRoomEvery = 100 * time.Millisecond
	// pieceOverhead is about what a piece's header and padding take.
	pieceOverhead = 4 << 10
)

// calls is how one server has lately answered the calls of one errand.
type calls struct {
	latency.Calls
	failed bool          // the last one did
	probed time.Duration // when the last one failed, or a probe was sent
	// took and ended describe the last long call.
	took, ended time.Duration
	// count and total cover all that were useful or have failed.
	count int64
	total time.Duration
}

// outcome is what the end of a call shows of its server.
type outcome uint8

const (
	useful  outcome = iota
	refused         // another server may do what this one did not, so however quick the answer was, it cost time
	alive           // it answered a probe, or an order whose push it lacks, which took no work
	failed
)

func outcomeOf(kind wire.Kind, e wire.Errand, reply *wire.Reply) outcome {
	switch {
	case reply == nil:
		return failed
	case e == wire.Anything:
		return useful
	case e == wire.WritingBytes && (reply.Status == wire.Failed || reply.Status == wire.NotReady || reply.Status == wire.Overloaded):
		return failed
	case e != kind.Errand(), kind == wire.KindPutPush && (reply.Status == wire.Awaited || reply.Status == wire.Absent):
		return alive
	case e <= wire.WritingBytes && slices.Contains([]wire.Status{wire.Failed, wire.NotReady, wire.Overloaded, wire.Absent}, reply.Status):
		return refused
	}
	return useful
}

func (c *calls) end(began, now time.Duration, result outcome) {
	c.End(began, now, result == useful)
	c.failed = result == failed
	switch result {
	case refused:
		c.Refused()
	case failed:
		c.probed = now
	case useful, alive:
	}
	if result == useful || result == failed {
		c.count, c.total = c.count+1, c.total+now-began
	}
	if now-began >= longCall {
		c.took, c.ended = now-began, now
	}
}

func (p *Peers) asked(id config.ServerID, e wire.Errand) (began time.Duration, waiting int) {
	now := p.Runtime.Elapsed()
	p.mu.Lock()
	defer p.mu.Unlock()
	k := p.peer(id)
	if id != p.Self && k.unansweredSince == 0 {
		k.unansweredSince, p.owing[id] = now, k
	}
	if e != wire.Anything {
		k.calls[e].Begin(now)
	}
	k.calls[wire.Anything].Begin(now)
	return now, k.calls[wire.Anything].Waiting
}

// answered takes the outcome of a call. reply is nil if there was no answer.
func (p *Peers) answered(id config.ServerID, kind wire.Kind, e wire.Errand, began time.Duration, reply *wire.Reply) {
	now := p.Runtime.Elapsed()
	p.mu.Lock()
	defer p.mu.Unlock()
	k := p.peer(id)
	result := outcomeOf(kind, e, reply)
	k.calls[wire.Anything].end(began, now, outcomeOf(kind, wire.Anything, reply))
	if e != wire.Anything {
		k.calls[e].end(began, now, result)
	}
	if e == wire.WritingBytes && reply != nil && (reply.Status == wire.OK || reply.Status == wire.Full) {
		k.room, k.full = reply.Room, reply.Status == wire.Full || reply.Room <= 0
	}
	if e == wire.ReadingRecords && id != p.Self && (result == useful || result == failed && k.lastAnswer > began) {
		p.lastQueries[id] = endedQuery{took: now - began, at: now}
	}
	if reply != nil && id != p.Self {
		k.lastAnswer = now
		p.hearsay.note(reply.From)
		p.lastAnswer, k.unansweredSince, k.silence, k.pinged = now, 0, 0, 0
		k.answersOthers, k.queried = false, 0
		delete(p.owing, id)
		if e == wire.ReadingRecords && result == useful {
			p.queries.Observe(now - began)
			p.queryTook, p.queryEnded = now-began, now
		}
	}
}

// Health is what this server's own calls, and the controller, have shown of a server.
type Health struct {
	// Wait is how long the next call is likely to take.
	Wait time.Duration
	// Failing says that the last call failed, that none has been answered for a second, or that its window is full.
	// For wire.WritingBytes a full server fails too.
	Failing bool
	// Unanswered says that the last call failed. It is false of a server that is only slow.
	Unanswered bool
	// Named says that the controller takes it to be down or full.
	Named bool
	// Room is how many more bytes of pieces it last said that it takes, or zero.
	Room int64
}

// Health returns a server's health for one errand. It probes a failing server now and then, so a caller may simply avoid it.
// It does not block.
func (p *Peers) Health(id config.ServerID, e wire.Errand) Health {
	now := p.Runtime.Elapsed()
	p.mu.Lock()
	k := p.peer(id)
	c := &k.calls[e]
	h := Health{
		Wait: c.Wait(now), Failing: c.failed || c.SilentFor(now) > hungAfter || e == wire.WritingBytes && k.full,
		Named: slices.Contains(p.named, id), Room: k.room, Unanswered: c.failed,
	}
	h.Failing = h.Failing || k.windows.isFull(e)
	probe := h.Failing && c.Waiting == 0 && now-c.probed >= probeEvery
	if probe {
		c.probed = now
	}
	p.mu.Unlock()
	if probe {
		p.probe(id, e)
	}
	return h
}

// probe sends a Drop of nothing, which changes nothing. Its answer tells the room.
func (p *Peers) probe(id config.ServerID, e wire.Errand) {
	p.send(id, e, &wire.Request{Drop: &wire.Drop{}}, probeTimeout, place{}, func(*wire.Reply, error) {})
}

// Fits reports whether the server had room for a piece when it last said that it had any.
func (h Health) Fits(size int) bool { return h.Room <= 0 || int64(size)+pieceOverhead <= h.Room }

// LacksRoom reports whether a server's last word was that a piece of this size would not fit. It then asks again, so that
// nobody has to send a body to find out. It does not block.
func (p *Peers) LacksRoom(id config.ServerID, size int) bool {
	now := p.Runtime.Elapsed()
	p.mu.Lock()
	k := p.peer(id)
	c := &k.calls[wire.WritingBytes]
	lacks := !c.failed && (k.full || !Health{Room: k.room}.Fits(size))
	probe := lacks && c.Waiting == 0 && now-max(c.probed, c.Heard) >= askRoomEvery
	if probe {
		c.probed = now
	}
	p.mu.Unlock()
	if probe {
		p.probe(id, wire.WritingBytes)
	}
	return lacks
}

// Silent reports whether reclaiming should go on without waiting for a server.
func (p *Peers) Silent(id config.ServerID) bool { return p.Health(id, wire.Reclaiming).Failing }

// HearUnfit replaces the servers that the controller takes to be down or full. Finding that out by sending them copies would cost
// each writer's first blobs their third.
func (p *Peers) HearUnfit(servers []config.ServerID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.named = servers
}

// Rank sorts servers by how soon they are likely to answer a query. This server is first unless it is clearly slower.
func (p *Peers) Rank(ids []config.ServerID) { p.RankFor(wire.ReadingRecords, ids, nil) }

// RankFor is Rank for any errand. The preferred servers come before others that are about as quick.
func (p *Peers) RankFor(e wire.Errand, ids, preferred []config.ServerID) {
	p.rank(e, ids, preferred, nil)
}

// RankOwners is Rank for a route's owners. Its stand-ins may lack the old records, and a read that asked one would need a
// second round trip. So they come last, unless another owner is far slower.
func (p *Peers) RankOwners(ids []config.ServerID, r *config.Route) {
	p.rank(wire.ReadingRecords, ids, nil, r.StandIns())
}

func (p *Peers) rank(e wire.Errand, ids, preferred, last []config.ServerID) {
	now, lead := p.Runtime.Elapsed(), 2*time.Millisecond
	if e == wire.ReadingBytes {
		lead = max(lead, p.fetches.Noise())
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	cost := func(id config.ServerID) time.Duration {
		k := p.peer(id)
		c := max(k.calls[e].Wait(now), k.calls[wire.Anything].SilentFor(now))
		if k.justFailed(now) {
			c += time.Minute
		}
		// An owner that is behind with its commits would hold up a write, and show a read an old record.
		if k.windows.isFull(e) || e == wire.ReadingRecords && k.windows.isFull(wire.WritingRecords) {
			c += hungAfter
		}
		switch {
		case slices.Contains(last, id):
			c += 10 * lead
		case id == p.Self:
			c -= 2 * lead
		case slices.Contains(preferred, id):
			c -= lead
		}
		return c
	}
	slices.SortStableFunc(ids, func(a, b config.ServerID) int { return cmp.Compare(cost(a), cost(b)) })
}

// justFailed reports whether the last call of any kind went unanswered, within the last second.
func (k *peer) justFailed(now time.Duration) bool {
	return k.calls[wire.Anything].failed && now-k.calls[wire.Anything].Heard < latency.HalfLife
}
