package owner

import (
	"slices"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// answerBid follows the look that a bid has had in its turn. It makes the promise that the coordinator would ask for
// next, or else gives the turn up.
func (o *Owner) answerBid(q *wire.Query, look *wire.Reply) *wire.Reply {
	if !o.hasTurn(q) {
		return look
	}
	if q.Bid.Rides && slices.Contains(look.Entries[0].Record.Riders(), q.Ballot) {
		return look // the head has come before the bid, or by a repair. The turn lasts until the row comes.
	}
	if !grants(q, look) {
		o.Withdraw(&wire.Withdraw{Route: q.Under.Route, Ballot: q.Ballot})
		return look
	}
	reply := o.promise(q, look)
	if reply.Status != wire.OK {
		return reply
	}
	if e := &reply.Entries[0]; !e.Promise.Above(q.Ballot) && o.hasAccepted(q, &e.Record) {
		e.Promise = record.Ballot{} // as it was then. Or the write would spend a round on deciding that head.
	}
	reply.Promised = true
	if q.Bid.Rides {
		reply.Line = o.showLine(q)
	}
	return reply
}

// promise syncs a bid's promise, unless the commit ahead of it has.
func (o *Owner) promise(q *wire.Query, look *wire.Reply) *wire.Reply {
	if look.Entries[0].Promise == q.Ballot {
		return look
	}
	promise := *q
	promise.Intent, promise.Bid = wire.Promise, nil
	reply := o.query(&promise, turnFor(&wire.Request{Query: &promise}))
	if reply.Status != wire.OK {
		return reply
	}
	// The look says the same, and also shows whether the record was contested before this promise.
	if now := &reply.Entries[0]; now.Promise == q.Ballot && now.Record.Ballot == look.Entries[0].Record.Ballot {
		return look
	}
	return reply
}

// grants reports whether a bid's round is likely to commit. A promise that no commit follows holds readers up.
func grants(q *wire.Query, look *wire.Reply) bool {
	e := &look.Entries[0]
	highest := !outbid(q, look.Proposed) && e.Record.Precedes(q.Ballot) && !e.Promise.Above(q.Ballot)
	return highest && q.Bid.Expects(&e.Record) && (!look.NoRoom || !q.Bid.NeedsRoom)
}

// outbid reports whether a query is a bid that has failed to count past an earlier announcement.
func outbid(q *wire.Query, proposed uint64) bool {
	return q.Bid != nil && !q.Bid.Insists && proposed >= q.Ballot.Counter
}

// hasTurn is false for a bid that was shunned, has stalled, or was overtaken by its commit or its withdrawal.
func (o *Owner) hasTurn(q *wire.Query) (has bool) {
	o.withProposals(q.Under.Route, func(p *proposals) {
		has = slices.ContainsFunc(p.open, func(own proposal) bool { return own.ballot == q.Ballot && !own.over.IsOpen() })
	})
	return has
}

// A bid can leave a promise on the one owner that has not heard of a lower round. That costs a round to clear, and
// can leave the lower write in doubt. So a key on which two writes have met takes no bids for a while.
const shunFor = time.Second

// rivalries says until when, by the keys' hashes. The owner's lock is not needed.
type rivalries [1 << 12]atomic.Int64

func (r *rivalries) of(subject uint64) *atomic.Int64 { return &r[subject%uint64(len(r))] }

func (o *Owner) noteRivals(p *proposals, subject uint64, write record.WriteID) {
	for _, other := range p.of(subject) {
		if other.ballot.Write != write && !other.over.IsOpen() {
			o.rivalries.of(subject).Store(int64(o.Runtime.Elapsed() + shunFor))
			return
		}
	}
}

func (o *Owner) shuns(q *wire.Query) bool {
	return q.Bid != nil && !q.Bid.Insists && int64(o.Runtime.Elapsed()) < o.rivalries.of(subjectOf(q.Key)).Load()
}
