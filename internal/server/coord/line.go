package coord

import (
	"cmp"
	"math"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// takeTicket announces the ballot of a bid that may have to wait in line (rule V17). If that ends in time, every write
// that begins after the client has left counts past the ballot, so the write may follow any lower one, however late.
func (w *writer) takeTicket(ballot record.Ballot) error {
	mayFollowAny := w.If == nil || w.Blind
	if !mayFollowAny || w.Waited == nil || Late(w.waited()) {
		return nil
	}
	w.asksAll = true
	_, err := w.query(question{intent: wire.Propose, ballot: ballot})
	if err != nil {
		w.withdraw(ballot)
	} else if !Late(w.waited()) && w.Sight.key == w.key {
		w.Sight.ticket, w.Sight.window = ballot, cmp.Or(w.Sight.window, ballot.Window)
	}
	return err
}

// bidInLine gives a write's place up once its client has gone. A reservation's place belongs to its other attempts too.
func (w *writer) bidInLine(q question) (t *findings, won bool, err error) {
	if q.bid.Insists && cmp.Or(w.Reserved, w.Since) == nil {
		w.leavesLine = w.Abandoned
		defer func() { w.leavesLine = nil }()
	}
	return w.bid(q)
}

// goBeforeTwins gives a later attempt under a reservation a lower ballot, and so the call's turn. Its client has found
// the earlier ones slow, and a paused server's would each waste a turn.
func (w *writer) goBeforeTwins(r *Reservation) {
	const step, randomBits = 32 * time.Millisecond, 24
	age := uint32(min(max(w.Now().Sub(r.At.Std())/step, 0), math.MaxUint8))
	w.attempt = (math.MaxUint8-age)<<randomBits | w.attempt&(1<<randomBits-1)
}

// stayBehindTwin keeps the place of a bid that only another attempt at its call has beaten. That one may stall.
func (w *writer) stayBehindTwin(lost record.Ballot, t *findings) {
	top := lost.Max(t.promise).Max(t.winner.Ballot)
	if w.versioned() && w.Reserved != nil && w.If == nil && top.Write == w.id {
		w.placeKept = lost
		w.placeKept.Counter = max(top.Counter, t.winner.Ballot.Counter) + 1
	}
}

// decideInPlace is decideWinner for a write that goes on. Its next round keeps its place in line.
func (w *writer) decideInPlace(ballot record.Ballot, winner record.Record) error {
	next := ballot
	next.Counter++
	_, err := w.query(question{intent: wire.Propose, ballot: next})
	if err == nil {
		err = w.decideWinner(ballot, winner)
	}
	if w.next == promising {
		w.placeKept = next
	} else {
		w.withdraw(next)
	}
	return err
}

// Release gives up the turn of a reservation, which may be nil, under which this attempt will send nothing.
func (c *Coordinator) Release(name string, r *Reservation) {
	if r == nil || r.Swap {
		return
	}
	o := c.newOp(ByID(record.Key{Bucket: r.Bucket, Name: name}))
	o.closing = true // it changes no record
	if o.route() == nil {
		o.withdraw(r.Ballot)
	}
}
