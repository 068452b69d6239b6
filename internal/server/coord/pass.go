package coord

import (
	"errors"
	"fmt"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/assert"
)

// pass makes one query, and does what decide makes of the answer.
func (w *writer) pass() (err error) {
	if w.inviter != nil {
		return w.sendRow()
	}
	if err := w.joinLine(); err != nil {
		return err
	}
	defer func() { w.leaveTurn(err) }()
	if w.outlived() || w.leftItsWindow() {
		return ErrReservationExpired
	}
	asked := w.nextStep()
	if w.Bytes != nil && asked != looking {
		w.Bytes.Send()
	}
	// A bid that wins counts as a round too, but has found another write's value. So has the round in a held turn.
	inRound := asked == promising && !w.hasHeldTurn()
	asked, ballot, t, err := w.ask(asked)
	outbid := asked == promising && w.If == nil && errors.Is(err, errBelowPromise)
	if err != nil && !outbid {
		return err
	}
	if asked == riding {
		return w.ride(ballot, &t.winner)
	}
	if asked == looking && w.comesTooLate(t) {
		return ErrLate
	}
	w.noteDecided(t)
	w.heardIn = w.key.Bucket
	if !inRound { // a round may find the write's own value
		w.replaced = t.winner.Manifest
	}
	s := w.situation(&t.winner)
	s.step, s.promise, s.confirmed, s.outbid = asked, t.promise, w.mayShow(t), outbid

	d := decide(&s)
	if refusal := w.check(d, &t.winner); refusal != nil {
		d.move, d.outcome = end, refusal
	}
	if d.lost || w.versioned() && d.basis == confirmedWinner {
		w.settle()
	}
	if d.move != commitValue {
		w.placedIn = 0
	}
	switch d.move {
	case end:
		return w.end(d, asked, ballot, t.winner)
	case commitValue:
		if w.exposure != inDoubt {
			w.Value.Seams = w.seamsAfter(&t.winner, w.Value.Origin)
		}
		return w.commitPlain()
	case propose:
		assert.True(!s.late || s.shared != nil || s.place.follows(&t.winner), "a late write replaces nothing from after its place (rule P2)")
		return w.propose(ballot, t, s.late)
	case decideWinner:
		before := w.exposure
		err = w.decideInTurn(ballot, t.winner)
		if s.mayHaveRidden() {
			w.exposure = before // only the rows can tell
		}
		return err
	case backOff:
		return errBelowPromise
	case lookBack:
		return w.lookBack(w.Value.Ballot, errBelowPromise)
	case searchRows:
		if asked.holdsTurn() {
			w.withdraw(ballot)
		}
		return w.searchRows(&s)
	case giveWay:
		if !w.giveWay(w.Coordinator, t.promise) {
			w.startRound(asked, t)
		}
	case startRound:
		w.startRound(asked, t)
	case chooseAgain:
	}
	if w.lostBids > promptBids && w.next == promising {
		return errBelowPromise
	}
	return errAgain
}

// holdsTurn reports whether other writes wait for the ballot that a step has named, until it is committed or withdrawn.
func (s step) holdsTurn() bool { return s == promising || s == keeping }

// nextStep keeps a ballot that may have been sent, or that has been announced and is not below the floor.
func (w *writer) nextStep() step {
	if w.versioned() {
		return w.nextVersionedStep()
	}
	if w.hasHeldTurn() {
		return promising // nothing renews that turn any more
	}
	placed := w.placedIn == w.key.Bucket && w.floor <= w.Value.Ballot.Window
	if w.next == announcing && (w.exposure != unsent || placed) {
		return keeping
	}
	if w.next == bidding && w.window.Num != w.chain.Settled {
		return looking // a write that the boundary has turned away would take a bid's promise for a round that has won
	}
	return w.next
}

// ask makes a step's query. It returns the step that has come of that, and the ballot that the query has named.
func (w *writer) ask(s step) (_ step, ballot record.Ballot, t *findings, err error) {
	q := question{intent: wire.Propose, room: w.needsRoom()}
	if s == promising || s == bidding {
		w.Place.makeWay()
	}
	switch s {
	case announcing:
		w.placedIn = 0
		ballot, t, err = w.announce(w.id, w.attempt, q)
		w.originate(ballot)
	case keeping:
		ballot, q.ballot = w.Value.Ballot, w.Value.Ballot
		t, err = w.query(q)
	case looking:
		q.confirm = true
		t, err = w.query(q)
	case promising:
		w.needRound() // in case this one is lost
		if w.hasHeldTurn() {
			ballot = w.takeTurn()
		}
		if ballot.IsZero() {
			ballot = w.choose(w.id, w.markedAttempt())
		}
		t, err = w.prepare(ballot, w.seen, fromAll)
	case bidding:
		return w.askBid(q)
	}
	return s, ballot, t, err
}

// promptBids is how many bids in a row a write may lose before it backs off.
const promptBids = 4

func (w *writer) askBid(q question) (step, record.Ballot, *findings, error) {
	q.bid = &wire.Bid{Absent: w.Expects.Absent, ETag: w.Expects.ETag, NeedsRoom: q.room}
	if w.versioned() {
		w.versionBid(&q)
	}
	if q.ballot.IsZero() {
		q.ballot = w.choose(w.id, w.markedAttempt())
	}
	if q.bid.Insists {
		if err := w.takeTicket(q.ballot); err != nil {
			return bidding, q.ballot, nil, err
		}
	}
	q.bid.Rides = q.bid.Insists && w.mayRide(q.ballot)
	w.needRound()
	t, won, err := w.bidInLine(q)
	if err == nil && q.bid.Rides && w.mayStoreRow(t, q.ballot) {
		return riding, q.ballot, t, nil
	}
	if won {
		w.lostBids = 0
		return promising, q.ballot, t, nil
	}
	if len(t.promisers) > 0 {
		w.stray = q.ballot
	}
	if err == nil {
		w.stayBehindTwin(q.ballot, t)
	}
	w.lostBids++
	return looking, q.ballot, t, err
}

// situation leaves out what only a query's findings say.
func (w *writer) situation(winner *record.Record) situation {
	return situation{
		id: w.id, attempt: w.attempt, noRetry: w.Call.First, shared: w.Reserved,
		conditional: w.If != nil, live: w.Value.Live, hasBlobs: w.Bytes != nil,
		exposure: w.exposure, ballot: w.Value.Ballot, first: w.first, doubted: w.doubted, stray: w.stray,
		late: w.isLate(), place: *w.Place.of(w.key), isCopy: w.Copy,
		winner: winner, floor: w.floor,
		versionedFrom: w.versionedFrom(), decided: w.decided != nil && *w.decided == winner.Origin,
		removal: w.Removal != nil, allLost: w.allLost, rode: w.rode,
	}
}

// check makes the checks that a decision asks for.
func (w *writer) check(d decision, winner *record.Record) error {
	if d.askCondition {
		if err := w.If(winner); err != nil {
			w.refusedBy = winner
			return err
		}
	}
	if d.move == propose && w.versioned() {
		if err := w.spareLocked(winner); err != nil {
			return err
		}
	}
	if d.askDeletes {
		return w.ruleOutDelete()
	}
	return nil
}

// end returns a decision's outcome, once the winner on which that rests is the key's value.
func (w *writer) end(d decision, asked step, ballot record.Ballot, winner record.Record) error {
	if d.basis == promisedWinner && winner.IsPartial() { // a bid asks for no body
		w.withdraw(ballot)
		w.next, w.seen = promising, nil
		return errAgain
	}
	if d.basis == promisedWinner {
		winner.Ballot = ballot
		if err := w.recommit(winner); err != nil {
			return err
		}
	} else if asked == promising && d.basis == decidedLineage {
		_ = w.decideWinner(ballot, winner) // this only spares readers a wait for the round
	} else if asked.holdsTurn() {
		w.withdraw(ballot)
	}
	if d.basis != nothing {
		w.settle()
	}
	if d.outcome == nil {
		w.adoptOrigin(d.origin, &winner, w.versionedFrom())
	}
	if d.noAttempt {
		return fmt.Errorf("%w: %w", ErrNoAttempt, d.outcome)
	}
	return d.outcome
}

// needRound has a round follow. A conditional write looks first, since a rival's value usually ends it.
func (w *writer) needRound() {
	w.next = promising
	if w.If != nil || w.versioned() && w.exposure == inDoubt {
		w.next = looking
	}
}

// startRound is needRound just after a query.
func (w *writer) startRound(asked step, t *findings) {
	if asked != looking {
		w.needRound()
		if w.next == looking {
			w.withdraw(w.Value.Ballot) // or the round that it gives way to would wait for it
		}
		return
	}
	w.next, w.seen = promising, t
	if w.exposure == inDoubt {
		w.seen = nil
	}
}

// commitPlain commits the value under the ballot that the last query has named.
func (w *writer) commitPlain() error {
	w.placedIn = w.key.Bucket
	err := w.noteCommit(w.commit())
	if errors.Is(err, errBelowPromise) {
		w.needRound()
	}
	return err
}

// propose is the second half of a round: it commits the write's own value in place of the winner. A value with no
// lineage tells the writes that it has passed that they were replaced. One with a lineage sends them on top of it.
func (w *writer) propose(ballot record.Ballot, t *findings, late bool) error {
	winner := &t.winner
	if w.versioned() && winner.IsPartial() {
		w.withdraw(ballot)
		return errBelowPromise // an owner has left the body out because another has a higher record
	}
	w.originate(ballot)
	if w.versioned() {
		w.succeed(winner, w.admitted(t, ballot))
		w.Value.History.Invited = w.invited(t)
		if late {
			w.markLate()
		}
	}
	w.Value.Seams = w.seamsAfter(winner, w.Value.Origin)
	if w.If != nil || late || w.versioned() {
		succession := successionOf(winner)
		w.Value.Lineage = succession[:min(len(succession), keptLineage)]
		w.Value.Blind = w.Blind && !late || w.If == nil && w.versioned()
	}
	err := w.noteCommit(w.commit())
	if errors.Is(err, errAgain) && w.exposure == inDoubt {
		// The window has changed, and the ballot still stands. A new round would let a plain write hide the outcome.
		w.next = keeping
	} else if err != nil {
		w.withdraw(ballot)
		w.needRound()
	}
	return err
}
