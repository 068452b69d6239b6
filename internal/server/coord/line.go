package coord

import (
	"errors"
	"math"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/assert"
)

// mayTakeTicket reports whether a ballot that is announced for a turn in line would still be the write's place, and of use.
func (w *writer) mayTakeTicket() bool {
	return (w.If == nil || w.Blind) && w.Place != nil && !w.Place.IsLate()
}

// joinLine announces a plain save of a versioned key. A bid's answer waits for a sync, which may leave no time for that.
func (w *writer) joinLine() error {
	if !w.versioned() || w.isHeard() || w.If != nil || !w.mayTakeTicket() {
		return nil
	}
	w.asksAll = true
	w.attempt |= blindMark
	ballot, t, err := w.announce(w.id, w.markedAttempt(), question{joins: true})
	if err == nil && w.comesTooLate(t) {
		err = ErrLate
	}
	if err != nil {
		w.withdraw(ballot)
		return err
	}
	w.heardIn, w.turnKept = w.key.Bucket, ballot
	return nil
}

// comesTooLate reports whether a late save, which has announced no place, finds a line that has lately shared its rounds.
// Those ahead of it would have it refused in its turn (rule P2), and until then it would cut the line in two.
func (w *writer) comesTooLate(t *findings) bool {
	if !w.isPlainSave() || w.ID != 0 || w.exposure != unsent || !w.isLate() || w.Place.isKept() {
		return false
	}
	return w.Place.standing().own.IsZero() && w.showsLine(t) && w.Within(Patience, config.Time(t.winner.Head().Rode.Date()))
}

// takeTicket announces the ballot of a bid that may have to wait in line (rule V17), so that it is the write's place.
func (w *writer) takeTicket(ballot record.Ballot) error {
	if !w.mayTakeTicket() || ballot == w.Place.standing().own {
		return nil
	}
	w.asksAll = true
	_, err := w.query(question{intent: wire.Propose, ballot: ballot})
	if err != nil {
		w.withdraw(ballot)
	}
	return err
}

// bidInLine gives a write's place up once its client has gone. Other attempts under its reservation keep theirs.
// A place outlasts its window if the call has announced itself there.
func (w *writer) bidInLine(q question) (t *findings, won bool, err error) {
	if q.bid.Insists {
		w.leavesLine = w.hasLeftLine
		defer func() { w.leavesLine = nil }()
	}
	assert.True(q.ballot.Window >= w.floor, "no round begins under a ballot whose promises may be forgotten (rule V17)")
	t, won, err = w.bid(q)
	announced := q.ballot.Window == w.Place.standing().own.Window
	switch {
	case errors.Is(err, errAgain) && q.bid.Insists && announced:
		w.turnKept = q.ballot
	case err == nil && q.bid.Rides && w.mayStoreRow(t, q.ballot):
	case err == nil && w.awaitInviter(t, q.ballot):
		err = errAgain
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

// leaveTurn gives up a turn that a write has kept, unless its pass ends with another.
func (w *writer) leaveTurn(end error) {
	if !w.turnKept.IsZero() && !errors.Is(end, errAgain) && !errors.Is(end, errBelowPromise) {
		w.withdraw(w.turnKept)
		w.turnKept = record.Ballot{}
	}
}

// takeTurn returns the ballot that has been kept for this bid, or zero if that is of no use any more.
func (w *writer) takeTurn() (none record.Ballot) {
	kept := w.turnKept
	w.turnKept = none
	switch {
	case kept.IsZero(), w.Reserved == nil && !w.isHeard():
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
		w.turnKept = lost
		w.turnKept.Counter = max(top.Counter, t.winner.Ballot.Counter) + 1
	}
}

// decideInTurn is decideWinner for a write that goes on. Its next round keeps its place in line.
func (w *writer) decideInTurn(ballot record.Ballot, winner record.Record) error {
	next := ballot
	next.Counter++
	_, err := w.query(question{intent: wire.Propose, ballot: next})
	if err == nil {
		err = w.decideWinner(ballot, winner)
	}
	if w.next == promising {
		w.turnKept = next
	} else {
		w.withdraw(next)
	}
	return err
}

// Release gives up the turn of a reservation, which may be nil, under which this attempt will send nothing.
func (c *Coordinator) Release(name string, r *Reservation) {
	if r != nil && !r.Swap {
		c.withdrawFrom(record.Key{Bucket: r.Bucket, Name: name}, r.Ballot)
	}
}
