package owner

import (
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// Every write of a versioned key is a round, so its proposals form a line (rule V17). Only the first in line can run
// out of time: a write that lost its place would find later ones ahead of it, and might be too late to follow them.

const (
	// maxInLine bounds the proposals in a route's lines that it remembers beside maxProposals others.
	maxInLine = 1024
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
		own.held = held
	}
	ahead, wait := p.moveUp(subjectOf(q.Key), q.Ballot, now, o.turn())
	return ahead, now + wait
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
		if left > 0 {
			return last.over, left
		}
		first.over.Open()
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
