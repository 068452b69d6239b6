package coord

import (
	"slices"
	"testing"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// rival is another write's ballot in window 2, and own is that of the attempt under test.
func rival(counter uint64) record.Ballot { return record.Ballot{Window: 2, Counter: counter, Write: 9} }
func own() record.Ballot                 { return record.Ballot{Window: 2, Counter: 20, Write: 1, Attempt: 1} }

func file(origin record.Ballot, lineage ...record.Ballot) *record.Record {
	return &record.Record{Live: true, Ballot: origin, Origin: origin, Lineage: lineage}
}

func tagged(r *record.Record, counter uint64) *record.Record {
	r.Ballot = rival(counter)
	r.Meta.Retag("", r.Ballot)
	return r
}

// A trait sets one side of a situation. The write has announced own(), and has seen rival(10) in time.
type trait func(*situation)

func conditional(s *situation)   { s.conditional = true }
func unconditional(s *situation) { s.conditional = false }
func withBlobs(s *situation)     { s.hasBlobs = true }
func aDelete(s *situation)       { s.live = false }
func noRetry(s *situation)       { s.noRetry = true }
func late(s *situation)          { s.late = true }
func placeless(s *situation)     { s.place = standing{} }
func placeKept(s *situation)     { s.place.floor = 3 }
func floorRisen(s *situation)    { s.floor = 3 }
func sent(s *situation)          { s.exposure, s.first, s.doubted = inDoubt, s.ballot, s.ballot }
func kept(s *situation)          { s.step = keeping }
func inRound(s *situation)       { s.step = promising }
func outbid(s *situation)        { s.step, s.outbid = promising, true }
func unconfirmed(s *situation)   { s.confirmed = false }
func promised(s *situation)      { s.promise = rival(50) }

func versioned(s *situation)     { s.versionedFrom, s.decided = 2, true }
func aRemoval(s *situation)      { s.removal = true }
func undecidedHead(s *situation) { s.decided = false }
func justVersioned(s *situation) { s.versionedFrom, s.decided = 3, true }

func head(origin record.Ballot, lineage ...record.Ballot) *record.Record {
	r := file(origin, lineage...)
	r.History = &record.History{ID: origin}
	return r
}

func looked(s *situation) {
	s.step, s.conditional = looking, true
	if s.exposure != inDoubt {
		s.ballot = record.Ballot{}
	}
}

func reservedPlain(s *situation) {
	s.shared, s.exposure, s.first, s.late = &Reservation{Ballot: own()}, reserved, own(), true
}

func reservedSwap(s *situation) {
	s.shared = &Reservation{Ballot: own(), Swap: true, Base: rival(10)}
	s.exposure, s.first, s.late, s.conditional = reserved, rival(10), true, true
}

func TestAWritesDecisions(t *testing.T) {
	type is = []trait
	const inR, onLook = promisedWinner, confirmedWinner
	absent, seen, newer := new(record.Record), file(rival(10)), file(rival(15))
	plain, swapped := file(rival(30)), file(rival(30), rival(10))
	endless := file(rival(40), slices.Repeat([]record.Ballot{rival(30)}, keptLineage)...)
	retagged := tagged(file(rival(10)), 15)
	earlierAttempt := record.Ballot{Window: 2, Counter: 12, Write: 1, Attempt: 7}
	expired := func(b basis, noAttempt bool) decision {
		return decision{askCondition: true, outcome: ErrReservationExpired, basis: b, noAttempt: noAttempt}
	}
	for _, test := range []struct {
		name   string
		traits is
		winner *record.Record
		want   decision
	}{
		{"in time, it replaces anything", nil, newer, decision{move: commitValue}},
		{"unsent, it passes a promise by a new ballot", is{promised}, seen, decision{move: chooseAgain}},
		{"sent, it needs a round for that", is{sent, kept, promised}, seen, decision{move: startRound}},

		{"P1: it keeps a ballot that is its place", is{late, kept}, plain, decision{move: commitValue}},
		{"P2: late, with no place", is{late, placeless}, absent, decision{outcome: ErrLate}},
		{"P2: it replaces what came before its place by a round", is{late}, seen, decision{move: startRound}},
		{"P2: and nothing newer", is{late}, newer, decision{outcome: ErrLate}},
		{"P2: nor in its round", is{late, inRound}, newer, decision{outcome: ErrLate, basis: inR}},
		{"P2: nor with a condition", is{late, looked}, swapped, decision{askCondition: true, outcome: ErrLate, basis: onLook}},
		{"P2: nor newer tags", is{late}, retagged, decision{outcome: ErrLate}},
		{"P2: which end a reservation", is{reservedSwap, inRound}, retagged, expired(inR, false)},
		{"P2: a delete may be forgotten", is{late, floorRisen}, absent, decision{move: startRound, askDeletes: true}},
		{"P2: but not under the same floor", is{late}, absent, decision{move: startRound}},
		{"P2: nor if the place has been kept", is{late, floorRisen, placeKept}, absent, decision{move: startRound}},
		{"P2: and a delete undoes none", is{late, floorRisen, aDelete}, absent, decision{move: startRound}},

		{"a look asks the condition", is{looked}, seen, decision{askCondition: true, move: startRound, basis: onLook}},
		{"but not of an unconfirmed winner", is{looked, unconfirmed}, seen, decision{move: startRound}},
		{"nor while its own record may win", is{sent, looked}, seen, decision{move: startRound}},
		{"it gives way to a rival's round", is{looked, unconfirmed, promised}, seen, decision{move: giveWay}},
		{"a round asks again", is{conditional, inRound}, seen, decision{askCondition: true, move: propose, basis: inR}},

		{"it finds itself in a lineage", is{sent, looked}, file(rival(30), own()),
			decision{origin: own(), basis: onLook}},
		{"a retry finds its call", is{looked}, file(earlierAttempt), decision{origin: earlierAttempt, basis: onLook}},
		{"a first attempt does not", is{looked, noRetry}, file(earlierAttempt),
			decision{askCondition: true, move: startRound, basis: onLook}},
		{"a plain write replaces a plain one", is{sent, inRound}, plain, decision{outcome: errReplaced, basis: inR}},
		{"and hides a swap's outcome", is{sent, looked}, plain, decision{outcome: errOvertaken}},
		{"a lineage that is cut hides any", is{sent, inRound}, endless, decision{outcome: errOvertaken}},
		{"having lost, it goes on top", is{sent, inRound}, swapped, decision{move: propose, basis: inR}},
		{"unless its blobs may be gone", is{sent, inRound, withBlobs}, swapped,
			decision{outcome: errBlobsPassed, basis: inR}},
		{"which is a swap's conflict", is{sent, looked, withBlobs}, swapped,
			decision{askCondition: true, outcome: ErrConflict, basis: onLook}},

		{"V2: its plain value has won after all", is{justVersioned, sent, inRound}, file(own()),
			decision{outcome: errStraddled}},
		{"V2: another hides it", is{justVersioned, sent, inRound}, plain, decision{outcome: errOvertaken}},
		{"V2: its blobs may be gone", is{justVersioned, sent, inRound, withBlobs}, swapped,
			decision{outcome: errBlobsPassed, basis: inR}},
		{"V3: having lost, it keeps its blobs", is{versioned, sent, inRound, withBlobs}, head(rival(30), rival(10)),
			decision{move: propose, basis: inR}},
		{"V3: a plain write gives no way", is{versioned, looked, unconditional, unconfirmed, promised}, seen,
			decision{move: startRound}},
		{"V4: the head may yet lose", is{versioned, undecidedHead, inRound}, seen,
			decision{move: decideWinner, basis: inR}},
		{"V4: any head's lineage shows a success", is{versioned, sent, looked, unconfirmed}, head(rival(30), own()),
			decision{origin: own(), basis: decidedLineage}},
		{"V4: or a loss", is{versioned, sent, inRound}, head(rival(40), rival(30), rival(10)),
			decision{move: propose, basis: inR, lost: true}},
		{"V15: the lineage is too short", is{versioned, sent, looked, unconfirmed}, head(rival(40), rival(30)),
			decision{move: searchRows}},
		{"V15: a removal has no row", is{versioned, sent, inRound, aRemoval}, head(rival(40), rival(30)),
			decision{outcome: errOvertaken}},
		{"V15: another attempt may have one", is{versioned, reservedPlain, inRound}, head(rival(40), rival(30)),
			decision{move: searchRows}},
		{"V15: no attempt succeeds unseen", is{versioned, reservedPlain, inRound}, head(rival(30), rival(10)),
			decision{outcome: ErrReservationExpired, basis: inR, noAttempt: true}},
		{"V15: but one from before versioning may", is{justVersioned, reservedPlain, inRound}, head(rival(30), rival(10)),
			decision{outcome: ErrReservationExpired, basis: inR}},

		{"outbid by a promise alone", is{sent, outbid}, seen, decision{move: backOff}},
		{"outbid by a plain write", is{sent, outbid}, plain, decision{move: lookBack}},
		{"outbid by a swap", is{sent, outbid}, swapped, decision{move: backOff}},
		{"outbid, late and unsent", is{late, outbid}, plain, decision{outcome: ErrLate}},

		{"a swap passes a reservation", is{reservedPlain, inRound}, swapped,
			decision{outcome: ErrReservationExpired, basis: inR}},
		{"a reserved swap replaces its base", is{reservedSwap, inRound}, seen,
			decision{askCondition: true, move: propose, basis: inR}},
		{"a whole lineage speaks for all attempts", is{reservedSwap, inRound}, swapped, expired(inR, true)},
		{"so does the lack of a promise", is{reservedSwap, looked}, plain, expired(onLook, true)},
		{"a promise may be another attempt's", is{reservedSwap, looked, promised}, file(rival(60)),
			expired(onLook, false)},
	} {
		s := situation{
			id: 1, attempt: 1, live: true, ballot: own(), place: standing{ballot: rival(10), floor: 2},
			winner: test.winner, floor: 2, confirmed: true,
		}
		for _, set := range test.traits {
			set(&s)
		}
		if got := decide(&s); got != test.want {
			t.Errorf("%s: got %+v, want %+v", test.name, got, test.want)
		}
	}
}

func TestAWriteTakesTheModeOfItsWindow(t *testing.T) {
	chain := &config.Route{Windows: []config.Window{{Num: 1}, {Num: 2, Versioning: record.Enabled}}, VersionedFrom: 2}
	for i, want := range []bool{false, true} {
		if o := (op{chain: chain, window: &chain.Windows[i]}); o.versioned() != want {
			t.Errorf("window %d is versioned: %v", i+1, !want)
		}
	}
}
