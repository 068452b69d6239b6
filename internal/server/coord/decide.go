package coord

import (
	"errors"
	"fmt"
	"slices"

	"baton.example/baton/internal/proto/record"
)

// This file has every decision that a write makes on the answer to a query. It sends nothing, and reads no clock.

// keptLineage is how many conditional writes can overtake a writer before its outcome becomes indeterminate.
// On a versioned key the rows then tell (rule V15).
const keptLineage = 16

var (
	// errOvertaken means that a later value has won, and does not say whether ours came before it.
	errOvertaken = errors.New("a later write hides the outcome")
	errStraddled = fmt.Errorf("%w: versioning was enabled meanwhile: %w", ErrIndeterminate, errOvertaken)
	// errReplaced means that a concurrent write with no condition has won. A write with no condition has then
	// succeeded: if it did not take effect earlier, it did so just before the winner, where nobody could see it.
	errReplaced = errors.New("a concurrent write has replaced this one")
	// errBlobsPassed is ErrConflict for a write with no condition, whose client expects no conflict.
	errBlobsPassed = fmt.Errorf("%w: %s", ErrUnavailable, ErrConflict.Error())
)

// exposure is how far a write's value has got. Only commit and settle advance it.
//
//	unsent ──► inDoubt ◄──► settled
//	reserved ──┘
type exposure uint8

const (
	// unsent: no record has left, so each pass may choose a new ballot under the newest floor.
	unsent exposure = iota
	// reserved: this attempt has sent nothing, but other attempts at the call may have sent its ballot.
	reserved
	// inDoubt: a record has been sent, and may win. A failure now is indeterminate.
	inDoubt
	// settled: a confirmed record has passed all that this attempt sent, and has shown whether that took effect.
	settled
)

// step is the query that one pass of a write makes.
type step uint8

const (
	announcing step = iota // of a new ballot
	keeping                // the ballot that has been announced, reserved or sent
	looking                // before a conditional write's round. It leaves no promise.
	promising              // the first half of a round
	bidding                // which turns out to have been one of the last two, or the next
	riding                 // a bid that the key's head has invited (rule V20)
)

// situation is all that the rules know of one attempt at a write, just after a query.
type situation struct {
	id      record.WriteID
	attempt uint32
	// noRetry says that no earlier attempt has had the id.
	noRetry                     bool
	conditional, live, hasBlobs bool
	// shared, when set, is the reservation of all attempts at the call.
	shared *Reservation

	exposure exposure
	// ballot is the value's. first is the lowest under which any attempt may have sent the value.
	ballot, first record.Ballot
	// doubted is the lowest ballot that this attempt has in doubt.
	doubted record.Ballot
	// stray is the ballot of a lost bid, which some owner has promised all the same.
	stray record.Ballot

	// late means that a ballot which is chosen now could pass that of a write which began after the client left.
	late  bool
	place standing
	// isCopy says that it is a standby's, whose tags change only by other copies.
	isCopy bool

	// versionedFrom is the route's first versioned window, or zero unless the write is under such a one.
	versionedFrom record.WindowNum
	// decided says that the winner is the key's value, or has been (rule V4).
	decided bool
	// removal says that the write makes no version.
	removal bool
	// allLost says that the key's rows have shown that no attempt under the shared reservation takes effect (rule V15).
	allLost bool
	// rode says that this attempt has sent a rider's row.
	rode bool

	step    step
	winner  *record.Record
	promise record.Ballot
	floor   record.WindowNum
	// confirmed is of the winner. outbid says that a round has not got its promises.
	confirmed, outbid bool
}

// move is what a write does next.
type move uint8

const (
	end         move = iota // with the decision's outcome
	commitValue             // under the ballot that the value has
	propose                 // the value, under the round's ballot
	chooseAgain             // a higher ballot
	startRound
	decideWinner // by committing it again, and then start another round
	giveWay      // to a rival's round, unless that has stood for too long
	backOff      // and try another round
	lookBack     // by a read, for a plain write that has replaced the value. Back off if there is none.
	searchRows   // for a version that the write has made
)

// basis is what must become of the winner before the write may end on the strength of it.
type basis uint8

const (
	nothing         basis = iota
	confirmedWinner       // it settles whatever the write has sent
	promisedWinner        // it does so once the round has committed it again
	decidedLineage        // the winner itself does not matter
)

// decision is what a write does about a query's answer. Two checks may come first, in this order. A refusal by either
// ends the write.
type decision struct {
	// askCondition has the write's condition accept the winner.
	askCondition bool
	// askDeletes has the owners confirm that they have forgotten no delete from after the write's place.
	askDeletes bool

	move    move
	outcome error
	// origin is that under which the write has taken effect, if the outcome is nil.
	origin record.Ballot
	basis  basis
	// noAttempt says that a refusal holds for every attempt at the call.
	noAttempt bool
	// lost says that nothing which the attempt has sent has taken effect, or can.
	lost bool
}

// decide is rule 3, with the rules of conditional, reserved and late writes.
func decide(s *situation) decision {
	if s.mayHaveRidden() {
		return s.afterRide()
	}
	if d, known := s.byDecidedLineage(); known {
		return d
	}
	switch {
	case s.beyondLineage():
		return decision{move: searchRows}
	case s.step == looking:
		return s.afterLook()
	case s.step != promising:
		return s.afterAnnouncement()
	case s.outbid:
		return s.afterLostRound()
	}
	d := s.judge().restingOn(promisedWinner)
	if s.versioned() && !s.decided {
		return d.or(decideWinner)
	}
	return d
}

func (s *situation) versioned() bool { return s.versionedFrom != 0 }

// straddles reports whether a ballot is from before versioning, though the write is not (rule V2).
func (s *situation) straddles(b record.Ballot) bool { return b.Window < s.versionedFrom }

// mayHaveDestroyed reports whether a write that has won under an origin may have replaced a file that was read after
// versioning was enabled (rule V2). A round cannot: such a read would have met its promise, and settled it.
func (s *situation) mayHaveDestroyed(origin record.Ballot) bool {
	return s.straddles(origin) && !s.conditional
}

// mayHaveRidden reports whether the winner or a head before it may have admitted a row of this call's. No lineage shows that.
func (s *situation) mayHaveRidden() bool {
	mayHaveRow := s.rode && s.exposure == inDoubt || s.shared != nil && !s.conditional && s.live && !s.allLost
	return mayHaveRow && s.alwaysVersioned() && s.winner.History != nil && !s.first.Above(s.winner.History.Rode) &&
		!slices.ContainsFunc(successionOf(s.winner), s.isOurs)
}

// afterRide searches the rows, once a decided head has passed all that the write has sent.
func (s *situation) afterRide() decision {
	sent := s.first
	if s.exposure == inDoubt {
		sent = s.ballot
	}
	switch {
	case s.decided || s.winner.Lineage[0].Above(sent):
		return decision{move: searchRows}
	case s.step == promising:
		return decision{move: decideWinner}
	case s.step == looking && s.promise.Above(s.winner.Ballot) && !s.chose(s.promise):
		return decision{move: giveWay} // its head will show the winner decided, and a bid would cut the line in two
	}
	return decision{move: startRound}
}

// lastDecided returns the origin of the latest head that is known to have won.
func (s *situation) lastDecided() record.Ballot {
	if s.decided {
		return s.winner.Origin
	}
	return s.winner.Lineage[0]
}

// byDecidedLineage is for a write in doubt on a busy key, where it may never see a confirmed winner.
// A versioned head replaces only a decided one (rule V4), so any such head's lineage is proof.
func (s *situation) byDecidedLineage() (_ decision, known bool) {
	mayHaveWon := s.exposure == inDoubt || s.shared != nil
	if !s.versioned() || !mayHaveWon || s.winner.History == nil || s.isOurs(s.winner.Origin) {
		return decision{}, false
	}
	line := s.winner.Lineage
	if ours := slices.IndexFunc(line, s.isOurs); ours >= 0 {
		return decision{origin: line[ours], basis: decidedLineage}, !s.mayHaveDestroyed(line[ours])
	}
	if s.exposure != inDoubt || s.straddles(s.doubted) || !line[0].Above(s.ballot) || line[len(line)-1].Above(s.doubted) {
		return decision{}, false
	}
	after := *s
	after.exposure = settled
	d := decide(&after)
	d.lost = true
	return d, true
}

// beyondLineage reports whether a write may have made a version that the winner's lineage is too short to show.
func (s *situation) beyondLineage() bool {
	mayHaveWon := s.exposure == inDoubt || s.shared != nil && !s.allLost
	if !mayHaveWon || !s.alwaysVersioned() || s.removal || s.winner.History == nil {
		return false
	}
	line := s.winner.Lineage
	mayYetWin := s.exposure == inDoubt && !line[0].Above(s.ballot)
	return !mayYetWin && line[len(line)-1].Above(s.first) && !slices.ContainsFunc(successionOf(s.winner), s.isOurs)
}

// alwaysVersioned reports whether every attempt that may have sent the value did so by a versioned round.
func (s *situation) alwaysVersioned() bool { return s.versioned() && !s.straddles(s.first) }

func (d decision) restingOn(b basis) decision {
	if !errors.Is(d.outcome, errOvertaken) {
		d.basis = b
	}
	return d
}

// or is for a step that cannot propose. If the write goes on, it makes another move.
func (d decision) or(instead move) decision {
	if d.move == propose {
		d.move = instead
	}
	return d
}

func (s *situation) afterAnnouncement() decision {
	next, passed := commitValue, s.promise.Above(s.ballot)
	switch {
	case s.step == announcing && s.late:
		next = startRound // a later write may be under way, and must not be hidden
	case passed && s.exposure == unsent:
		next = chooseAgain
	case passed:
		next = startRound
	}
	if s.step == keeping {
		return decision{move: next} // under that ballot it loses to every write that has begun since (rule P1)
	}
	return s.replace().or(next)
}

// afterLook often ends a conditional write as cheaply as a read.
func (s *situation) afterLook() decision {
	rivalsRound := !s.promise.IsZero() && !s.winner.Ballot.Above(s.promise) && !s.chose(s.promise)
	switch {
	case s.versioned() && s.exposure != inDoubt && !s.confirmed: // a busy key is quiet only in the write's own turn
	case !s.confirmed && rivalsRound:
		return decision{move: giveWay}
	case s.stray.Above(s.winner.Ballot): // readers would wait for that round
	case s.versioned() && s.exposure == reserved && s.isOurs(s.winner.Origin),
		s.confirmed && !s.ballot.Above(s.winner.Ballot): // so nothing that the write has sent can still win
		return s.judge().restingOn(confirmedWinner).or(startRound)
	}
	return decision{move: startRound}
}

// afterLostRound ends a plain write if the record that its lost round has seen leaves it nothing to do. Other plain
// writes take no turns, so on a busy key they would pass each of its ballots.
func (s *situation) afterLostRound() decision {
	switch {
	case !s.winner.Origin.Above(s.ballot):
	case s.exposure == unsent:
		return s.replace().or(backOff)
	case len(s.winner.Lineage) == 0:
		return decision{move: lookBack}
	}
	return decision{move: backOff}
}

// successionOf returns the origins of a value and of those known to have come before it, latest first.
func successionOf(r *record.Record) []record.Ballot {
	return append([]record.Ballot{r.Origin}, r.Lineage...)
}

// chose reports whether a ballot is one that this very attempt has chosen.
func (s *situation) chose(b record.Ballot) bool {
	return b.Write == s.id && b.Attempt|nullMark == s.attempt|nullMark
}

// isOurs reports whether a ballot is that of an attempt at this call.
func (s *situation) isOurs(b record.Ballot) bool { return s.chose(b) || b.Write == s.id && !s.noRetry }

// judge decides as if the winner were the key's value.
func (s *situation) judge() decision {
	if id := s.winner.VersionID(); !s.removal && !id.IsZero() && s.isOurs(id) && !s.mayHaveDestroyed(id) {
		return decision{origin: id} // heads that keep the version may have pushed it out of the lineage
	}
	succession := successionOf(s.winner)
	ours := slices.IndexFunc(succession, s.isOurs)
	switch {
	case ours >= 0 && s.mayHaveDestroyed(succession[ours]):
		return decision{outcome: errStraddled}
	case ours >= 0:
		return decision{origin: succession[ours]}
	case s.exposure == unsent || !s.winner.Origin.Above(s.first):
		return s.replace()
	case s.versioned() && s.exposure == settled && s.shared == nil:
		return s.replace()
	case !succession[len(succession)-1].Above(s.first), s.allLost:
		// Every value since ours was chosen is known, and ours is not among them.
		return s.afterLosing()
	case !s.conditional && !s.versioned() && len(s.winner.Lineage) < keptLineage:
		// The lineage is whole, so its oldest value had no condition.
		return decision{outcome: errReplaced}
	case s.exposure != inDoubt && s.shared != nil:
		noRoundBegun := s.step == looking && !s.promise.Above(s.shared.Ballot)
		return s.expire(noRoundBegun)
	}
	return decision{outcome: errOvertaken}
}

// replace is judge for a write that has had no effect so far (rule P2).
func (s *situation) replace() decision {
	d := decision{askCondition: s.conditional, move: propose}
	switch {
	case s.shared != nil && !s.isCopy && !s.place.followsTags(s.winner):
		return s.expire(false)
	case !s.late, s.shared != nil: // judge has held the winner to a shared reservation
	case !s.place.follows(s.winner):
		d.move, d.outcome = end, ErrLate
	default:
		d.askDeletes = s.live && !s.winner.Live && s.floor > s.place.floor
	}
	return d
}

// afterLosing is judge for a write that has had no effect, and whose ballot a later value has passed. A blob that it
// has named may have been dropped as superseded by now, so then it is the client that must try again.
func (s *situation) afterLosing() decision {
	if s.shared != nil {
		return s.expire(true)
	}
	d := s.replace()
	switch {
	case d.move == end, !s.hasBlobs:
	case s.versioned() && !s.straddles(s.first): // no later head frees those (rules V3 and V10)
	case s.conditional:
		d.move, d.outcome = end, ErrConflict
	default:
		d.move, d.outcome = end, errBlobsPassed
	}
	return d
}

// expire is judge for a reserved write that a later value has passed, and of which this attempt has had no effect.
// With ofAll, that is known of every attempt. A new ballot would put the write above others that began after its
// reservation, so only the client can start it again.
func (s *situation) expire(ofAll bool) decision {
	// A tombstone from an earlier window may yet be forgotten, and the key would then look as it did before.
	lasts := s.winner.Origin.Window >= s.shared.Ballot.Window
	// Without versions, another attempt at a plain write may still succeed unseen.
	noAttempt := ofAll && (s.shared.Swap || s.alwaysVersioned()) && lasts
	return decision{askCondition: s.conditional, outcome: ErrReservationExpired, noAttempt: noAttempt}
}
