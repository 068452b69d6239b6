package coord

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// Prompt is how long after its last byte a call is in time. Only this server's own clock measures it.
const Prompt = 300 * time.Millisecond

// Lenient takes Prompt's place where being late costs a call that has no rival, and at a gateway, which must have the
// time to go round a paused server.
const Lenient = time.Second

// ErrLate refuses a call that was held up. Its client may have given up unseen, and made another.
var ErrLate = fmt.Errorf("%w: the call was held up", ErrUnavailable)

// Late reports whether a call that has waited for so long may have lost its client, and been followed by another.
func Late(waited time.Duration) bool { return waited >= Prompt }

// Overdue is Late by Lenient.
func Overdue(waited time.Duration) bool { return waited >= Lenient }

// Place is where a call stands among the writes of one key. Every query that the call makes of that key keeps it up to date.
type Place struct {
	name string
	// waited says how long ago the call arrived whole. It is nil for a reservation's, which the network may have held back for any time.
	waited func() time.Duration
	// savedLately is for SavedLately.
	savedLately uint64
	// keepsOwn says that the call's own announcement still stands, for the write to commit under.
	keepsOwn bool

	mu     sync.Mutex
	known  standing
	keeper *keeper // nil unless the call is long
}

// NewPlace returns the Place of a call that has made no query yet. waited says how long ago the call arrived whole.
func NewPlace(name string, waited func() time.Duration) *Place {
	return &Place{name: name, waited: waited}
}

// Place returns the place that a server has signed. No query raises it.
func (r *Reservation) Place(name string) *Place {
	s := standing{key: record.Key{Bucket: r.Bucket, Name: name}, first: r.Ballot}
	if r.Swap {
		s.raise(r.Ballot.Window, r.Base)
		s.tags = record.Ballot{Window: r.Ballot.Window, Counter: r.Ballot.Counter - 1} // the ballot itself has not been announced
	} else {
		s.raise(r.Ballot.Window, r.Ballot)
		s.own = r.Ballot
	}
	return &Place{name: name, known: s}
}

// Rivals says what TakePlace does about writes that are under way.
type Rivals bool

// WatchRivals leaves it to a keeper to see them end. PassRivals announces a ballot above them, which suits no save:
// its file would seem to share its second with another.
const (
	WatchRivals Rivals = false
	PassRivals  Rivals = true
)

// TakePlace is the first query of a call that has work to do before it can write. It returns ErrLate if the call is left with no place.
func (c *Coordinator) TakePlace(ref Ref, p *Place, rivals Rivals) error {
	o := c.newOp(ref)
	o.place, o.dates.write = p, c.newWriteID()
	return o.run(func() error {
		if record.IsPart(p.name) { // it ranks by a ballot of its own
			_, _, err := o.announce(o.dates.write, 0, question{})
			return cmp.Or(err, lateUnless(!p.standing().own.IsZero()))
		}
		t, err := o.query(question{intent: wire.Propose})
		if err != nil {
			return err
		}
		p.savedLately = o.savedLately()
		if rivals == PassRivals && !p.IsLate() && (t.contested() || o.dates.latest > t.winner.Ballot.Date()) {
			ballot := o.choose(o.dates.write, 0)
			defer o.withdraw(ballot)
			_, err = o.query(question{intent: wire.Propose, ballot: ballot})
		}
		return cmp.Or(err, lateUnless(!p.standing().ballot.IsZero()))
	})
}

func lateUnless(placed bool) error {
	if placed {
		return nil
	}
	return ErrLate
}

// At returns a Coordinator whose reads of a Place's key are the call's own queries.
func (c *Coordinator) At(p *Place) *Coordinator {
	at := *c
	at.callers = p
	return &at
}

// hear gives the answer to a query to the request's Place.
func (o *op) hear(q *question, t *findings) {
	p := o.place
	a := answer{
		key: o.key, window: o.window.Num, floor: o.floor, hearsRivals: q.intent == wire.Propose || q.intent == wire.Turn,
		counter: t.counter(), winner: &t.winner, confirmed: t.confirmed(o.window) && !o.versioned(),
		waited: p.wait(), age: t.age, mustTop: o.conditional || o.versioned(),
	}
	if q.intent == wire.Propose && (!q.guess || q.ballot.Counter > a.counter) {
		a.announced = q.ballot
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.known = p.known.step(&a)
}

// wait is zero for a nil Place, which is that of a server's own write.
func (p *Place) wait() time.Duration {
	switch {
	case p == nil:
		return 0
	case p.waited == nil:
		return math.MaxInt64
	}
	return p.waited()
}

// IsLate reports whether the call's client may have left, and made another.
func (p *Place) IsLate() bool { return Late(p.wait()) }

func (p *Place) standing() (s standing) {
	if p == nil {
		return s
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.known
}

// of is the call's standing, if that is in a key's bucket.
func (p *Place) of(k record.Key) *standing {
	if s := p.standing(); s.key == k {
		return &s
	}
	return new(standing)
}

// Follows reports whether a key had a version before the call's client can have left.
func (p *Place) Follows(k record.Key, since record.Ballot) bool {
	return !p.IsLate() || p.of(k).followsBallot(since)
}

// Spare refuses a call that would destroy tags which its client may have set after it gave up.
func (p *Place) Spare(k record.Key, versions ...*record.Record) error {
	s := p.of(k)
	switch {
	case !p.IsLate(), !slices.ContainsFunc(versions, func(v *record.Record) bool { return !s.followsTags(v) }):
		return nil
	case p.waited == nil:
		return ErrReservationExpired
	}
	return ErrLate
}

// FitsBefore reports whether the call can be put just before the write that has made a version of a key current.
// That must be a plain save from after its first query: a conditional one may have seen what the call changes.
func (p *Place) FitsBefore(k record.Key, v *record.Record) bool {
	return v.Origin == v.VersionID() && !isSwap(v) && p.of(k).precedes(v)
}

// PassedByNull is the outcome of a reserved removal of the null version, which has found a later one under a confirmed head.
// All its attempts write under one id. Only its client may start it again, since another attempt may have answered.
func (p *Place) PassedByNull(head *record.Entry, null *record.Record, id record.WriteID, blind bool) error {
	s, line := p.of(head.Key), successionOf(&head.Record)
	switch {
	case slices.ContainsFunc(line, func(b record.Ballot) bool { return b.Write == id }):
		return nil
	case blind && null.VersionID().Attempt&blindMark != 0 && s.precedes(null):
		return nil // it has come just before that save
	case s.followsBallot(line[len(line)-1]):
		return fmt.Errorf("%w: %w", ErrNoAttempt, ErrReservationExpired)
	}
	return ErrReservationExpired
}

// Replaced reports whether a call that has no condition, and has had no effect, has succeeded where nobody could see it.
func (c *Coordinator) Replaced(p *Place) bool {
	s := p.standing()
	if s.hidden || s.first.IsZero() {
		return s.hidden
	}
	r := reader{op: c.newOp(ByID(s.key))}
	winner, err := r.resolve()
	return err == nil && !r.versioned() && s.isHiddenBy(&winner)
}

// askAtFloor returns a request that owners refuse if they may have forgotten a delete from after a place (rule 7).
func (c *Coordinator) askAtFloor(p *Place) *op {
	s := p.standing()
	o := c.newOp(ByID(s.key))
	o.place, o.pinned, o.ownWindow = p, s.floor != 0, s.floor
	return o
}

// ruleOutDelete is for a late write that finds no file, under a higher floor than its place's.
func (w *writer) ruleOutDelete() error {
	o := w.askAtFloor(w.Place)
	err := o.run(func() error {
		t, err := o.query(question{})
		return cmp.Or(err, lateUnless(w.Place.of(o.key).follows(&t.winner)))
	})
	if errors.Is(err, errBelowMark) {
		return ErrLate
	}
	return err
}

// passed is the outcome of a write that a later one may have passed (rule P2).
func (w *writer) passed(late error) error {
	switch mayHaveTwin := w.Call.MayBeRetry() || w.ID != 0; { // whose work the condition would refuse
	case w.If == nil && w.exposure != inDoubt:
		w.withdraw(w.Value.Ballot)
		if w.Replaced(w.Place) {
			return errReplaced
		}
	case w.If != nil && w.exposure == unsent && !w.Blind && !mayHaveTwin:
		if refusal := w.awaitRival(); refusal != nil {
			return refusal
		}
	}
	switch {
	case w.Since != nil:
		return ErrReservationExpired // so its client starts it again
	case w.If != nil:
		return fmt.Errorf("%w: %w", ErrConflict, late)
	}
	return late
}

// awaitRival returns the condition's refusal of a value that is under way, if any. That is an answer, where being late
// only has the client try again.
func (w *writer) awaitRival() (refusal error) {
	const syncs = 3 // the rival's bytes, its promise and its commit
	o := w.newOp(ByID(w.key)).within(min(syncs*w.commits.Time(), Lenient))
	_ = o.run(func() error { // if it fails, the write has been late all the same
		t, err := o.query(question{intent: wire.Propose, confirm: true})
		if err == nil && o.mayShow(t) {
			refusal = w.If(&t.winner)
		}
		if err != nil || refusal != nil || !t.contested() && t.proposed <= t.winner.Ballot.Counter {
			return err
		}
		env.Sleep(w.Runtime, longestPoll/2)
		return errAgain
	})
	return refusal
}
