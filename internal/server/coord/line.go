package coord

import (
	"cmp"
	"errors"
	"math"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/assert"
)

// mayTakeTicket reports whether a place in line would still be in time, and of use.
func (w *writer) mayTakeTicket() bool {
	return (w.If == nil || w.Blind) && w.Waited != nil && !Late(w.waited())
}

// passInLine is pass, before which a plain save of a versioned key takes its ticket. A bid's answer waits for a sync,
// which may leave no time for that.
func (w *writer) passInLine() error {
	if !w.versioned() || w.heard || w.If != nil || !w.mayTakeTicket() {
		return w.pass()
	}
	w.asksAll = true
	w.attempt |= blindMark
	ballot, t, err := w.announce(w.id, w.markedAttempt(), question{joins: true})
	if err != nil {
		w.withdraw(ballot)
		return err
	}
	w.Sight.note(w.op, t, w.waited(), true)
	w.heard, w.placeKept = true, ballot
	w.noteTicket(ballot)
	return w.pass()
}

// takeTicket announces the ballot of a bid that may have to wait in line (rule V17). If that ends in time, every write
// that begins after the client has left counts past the ballot, so the write may follow any lower one, however late.
func (w *writer) takeTicket(ballot record.Ballot) error {
	if !w.mayTakeTicket() || ballot == w.Sight.ticket {
		return nil
	}
	w.asksAll = true
	if _, err := w.query(question{intent: wire.Propose, ballot: ballot}); err != nil {
		w.withdraw(ballot)
		return err
	}
	w.noteTicket(ballot)
	return nil
}

func (w *writer) noteTicket(announced record.Ballot) {
	if !Late(w.waited()) && w.Sight.key == w.key {
		w.Sight.ticket, w.Sight.window = announced, cmp.Or(w.Sight.window, announced.Window)
	}
}

// bidInLine gives a write's place up once its client has gone. Other attempts under its reservation keep theirs.
// A place outlasts its window if the call has announced itself there.
func (w *writer) bidInLine(q question) (t *findings, won bool, err error) {
	r := cmp.Or(w.Reserved, w.Since)
	if q.bid.Insists {
		w.leavesLine = w.hasLeftLine
		defer func() { w.leavesLine = nil }()
	}
	assert.True(q.ballot.Window >= w.floor, "no round begins under a ballot whose promises may be forgotten (rule V17)")
	t, won, err = w.bid(q)
	announced := q.ballot.Window == w.Sight.ticket.Window || r != nil && !r.Swap && q.ballot.Window == r.Ballot.Window
	switch {
	case errors.Is(err, errAgain) && q.bid.Insists && announced:
		w.placeKept = q.ballot
	case !won && len(t.promisers)+t.unheard > 0: // an owner that turns a bid down ends its turn
		w.withdraw(q.ballot)
	}
	return t, won, err
}

func (w *writer) hasLeftLine() bool {
	w.tellOfLine()
	return w.Abandoned != nil && w.Abandoned()
}

// showsLine reports whether another write of a versioned key has just been announced, and has yet to be committed.
func (o *op) showsLine(t *findings) bool {
	return o.versioned() && t.proposed > t.winner.Ballot.Counter && o.Within(Lenient, config.Time(t.proposed))
}

func (c *Coordinator) tellOfLine() {
	if c.InLine != nil {
		c.InLine()
	}
}

// mayBidUnder reports whether a ballot that was announced in some window will do for a round in the present one.
// Owners forget the promises from before a floor (rule 7), and new owners would not know the line.
func (w *writer) mayBidUnder(ballot record.Ballot) bool {
	if ballot.Window < max(w.floor, w.versionedFrom()) || ballot.Window > w.window.Num {
		return false
	}
	announcedIn := w.chain.Window(ballot.Window)
	return announcedIn != nil && announcedIn.Owners == w.window.Owners
}

// leavePlace gives up a turn that a write has kept, unless its pass ends with another.
func (w *writer) leavePlace(end error) {
	if !w.placeKept.IsZero() && !errors.Is(end, errAgain) && !errors.Is(end, errBelowPromise) {
		w.withdraw(w.placeKept)
		w.placeKept = record.Ballot{}
	}
}

// takePlace returns the ballot that has been kept for this bid, or zero if that is of no use any more.
func (w *writer) takePlace() (none record.Ballot) {
	kept := w.placeKept
	w.placeKept = none
	switch {
	case kept.IsZero(), w.Reserved == nil && w.Sight.key != w.key:
		return none
	case !w.mayBidUnder(kept) || kept.Attempt&nullMark != w.markedAttempt()&nullMark:
		w.withdraw(kept)
		return none
	}
	return kept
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
