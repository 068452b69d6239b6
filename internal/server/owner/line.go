package owner

import (
	"slices"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// Every write of a versioned key is a round, so its proposals form a line (rule V17). Only the first in line can run
// out of time: a write that lost its place would find later ones ahead of it, and might be too late to follow them.

const (
	// maxInLine bounds the proposals in a route's lines that it remembers beside maxProposals others.
	// A line can be longer than mostSaves, by further attempts and by the writes that only this owner has refused.
	maxInLine = 2 * mostSaves
	// forsakenAfter is how long an announcement that no bid has followed counts as one of those.
	forsakenAfter = 5 * time.Second
)

func formsLine(q *wire.Query, a *admission) bool {
	from := a.route.VersionedFrom
	return from != 0 && q.Under.Window >= from && !record.Internal(q.Key.Name)
}

func (q *proposal) holdsPlace(now time.Duration) bool {
	return q.inLine && !q.over.IsOpen() && (q.isWaiting() || now-q.heard < forsakenAfter)
}

func (q *proposal) isWaiting() bool { return q.held != nil && !q.held.IsOpen() }

// find returns nil if the ballot is not among the proposals.
func (p *proposals) find(ballot record.Ballot) *proposal {
	for i := len(p.open) - 1; i >= 0; i-- {
		if p.open[i].ballot == ballot {
			return &p.open[i]
		}
	}
	return nil
}

// endTwins ends the turns of all attempts under a ballot that one of them has committed.
func (p *proposals) endTwins(subject uint64, ballot record.Ballot, under record.WindowNum) {
	for i := range p.open {
		if q := &p.open[i]; q.inLine && q.subject == subject && endOf(q.ballot) == endOf(ballot) && q.keptIn <= under {
			q.over.Open()
		}
	}
}

// standInLine returns what a query must wait for, or nil, and until when at most. The caller holds the lock.
func (o *Owner) standInLine(q *wire.Query, a *admission, held *env.Latch) (*env.Latch, time.Duration) {
	if !a.counts && q.Under.Window > a.route.VersionedFrom {
		return nil, 0 // a former owner hears of no turn's end
	}
	p, now := &a.held.proposals, o.Runtime.Elapsed()
	if own := p.find(q.Ballot); own != nil {
		own.held, own.waiter = held, q
	}
	ahead, wait := p.moveUp(subjectOf(q.Key), q.Ballot, now, o.turn())
	return ahead, now + wait
}

// turnAway ends a query's wait in line. A redirected bid has a turn's time to come again under the new window.
func (o *Owner) turnAway(q *wire.Query, status wire.Status) {
	if status != wire.Redirect || q.Bid == nil {
		o.Withdraw(&wire.Withdraw{Route: q.Under.Route, Ballot: q.Ballot})
		return
	}
	o.renewTurn(q)
}

// stopClock keeps a turn in a line from running out until the latch opens. It returns nil for any other turn.
// A disk that has just become slow would otherwise cost each write its place while it syncs that write's promise.
func (p *proposals) stopClock(q *wire.Query) *env.Latch {
	own := p.find(q.Ballot)
	if own == nil || !own.inLine {
		return nil
	}
	own.held, own.waiter = new(env.Latch), q
	return own.held
}

// renewTurn has a query's turn begin anew.
func (o *Owner) renewTurn(q *wire.Query) {
	o.withProposals(q.Under.Route, func(p *proposals) {
		if own := p.find(q.Ballot); own != nil {
			own.heard = o.Runtime.Elapsed()
		}
	})
}

// moveUp ends the turns that have run out ahead of a ballot. It returns what the ballot must wait for, or nil, and how
// long until it should look again.
func (p *proposals) moveUp(subject uint64, ballot record.Ballot, now, turn time.Duration) (*env.Latch, time.Duration) {
	for {
		first, last := p.endsAhead(subject, ballot)
		if first == nil {
			return nil, 0
		}
		if last.isWaiting() {
			return last.held, forsakenAfter // that query watches the turns ahead of it
		}
		left := first.heard + turn - now
		if first.isWaiting() {
			left = turn // it is about to learn that its turn has come
		} else if first.ballot.Write == ballot.Write {
			left -= turnWait - twinWait
		}
		switch {
		case left <= 0:
			first.over.Open()
		case last.heard+turn <= now: // it has stalled, and its turn must end as soon as it is first
			return first.over, left
		default:
			return last.over, left
		}
	}
}

// endsAhead returns the lowest and the highest of the proposals that a ballot must wait for.
func (p *proposals) endsAhead(subject uint64, ballot record.Ballot) (first, last *proposal) {
	for i := range p.open {
		q := &p.open[i]
		if !q.isAheadOf(subject, ballot) {
			continue
		}
		if first == nil || first.ballot.Above(q.ballot) {
			first = q
		}
		if last == nil || q.ballot.Above(last.ballot) {
			last = q
		}
	}
	return first, last
}

// heirOf returns the ballot of a bid that waits just behind a commit and will be granted, or else zero. Its promise
// shares the commit's sync, which doubles what a line can take. The caller holds the lock.
func (o *Owner) heirOf(c *wire.Commit, p *proposals) (none record.Ballot) {
	if c.Record.History == nil || record.IsRow(c.Key.Name) || len(c.Record.Riders()) > 0 {
		return none
	}
	subject, committed := subjectOf(c.Key), c.Record.Ballot
	var next *proposal
	for i := range p.open {
		q := &p.open[i]
		behind := q.subject == subject && q.ballot.Above(committed) && endOf(q.ballot) != endOf(committed)
		if behind && !q.over.IsOpen() && (next == nil || next.ballot.Above(q.ballot)) {
			next = q
		}
	}
	if next == nil || !next.isWaiting() {
		return none
	}
	q := next.waiter
	look := wire.Reply{Entries: []record.Entry{{Record: c.Record}}, NoRoom: o.Store.Full()}
	if q.Bid == nil || !q.Bid.Insists || q.Key != c.Key || q.Under.Window != c.Under.Window || !grants(q, &look) {
		return none
	}
	return q.Ballot
}

// tellLine notes in a key's line that this owner has synced a commit, with no higher promise.
func (o *Owner) tellLine(c *wire.Commit) {
	if c.Record.History == nil {
		return
	}
	subject := subjectOf(c.Key)
	o.withProposals(c.Under.Route, func(p *proposals) {
		for i := range p.open {
			if q := &p.open[i]; q.subject == subject && !q.behind.Ballot.Above(c.Record.Ballot) {
				q.behind = wire.Acceptance{Ballot: c.Record.Ballot, Window: c.Under.Window}
				_, q.invited = slices.BinarySearchFunc(c.Record.Riders(), q.ballot, record.Ballot.Compare)
			}
		}
		p.endRides(subject, c)
	})
}

// hasAccepted reports whether this owner has accepted a head under a bid's window while the bid stood in line.
// No promise that has come since can make that head less decided (rule V4).
func (o *Owner) hasAccepted(q *wire.Query, head *record.Record) (has bool) {
	o.withProposals(q.Under.Route, func(p *proposals) {
		own := p.find(q.Ballot)
		has = own != nil && own.behind == wire.Acceptance{Ballot: head.Ballot, Window: q.Under.Window}
	})
	return has
}
