package coord

import (
	"cmp"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

const (
	// keeperRest is the wait between two queries of a long call. It is well within a turn.
	keeperRest = Prompt / 4
	// longestHold leaves those that wait half of their patience.
	longestHold = Patience / 2
)

// keeper repeats a long call's query, so that its place outlasts handovers. Such a call would also starve beside an
// autosave, which it may neither replace nor go beneath. So it announces a ballot in time and repeats that, and the
// key's rounds wait for it. No answer's safety rests on a keeper.
type keeper struct {
	*Coordinator
	place   *Place
	id      record.WriteID
	works   func() bool
	stopped env.Latch
	// inRound is set once the call has begun a round, which would wait for the keeper's turn.
	inRound atomic.Bool
	// turn, unless it is zero, is the ballot for which the key's rounds are waiting. The Place's lock guards it.
	turn record.Ballot
	// The turn was taken at since, and may be held for hold.
	since, hold time.Duration
}

// Keep keeps a place until Stop. id is that of the call's write, or zero.
// works reports whether the call may hold other writes back: it must have no condition, and not be waiting for its client.
// It is nil for a call that only waits, and whose place stays where it is.
func (c *Coordinator) Keep(p *Place, id record.WriteID, works func() bool) {
	if p == nil || p.keeper != nil {
		return
	}
	k := &keeper{Coordinator: c, place: p, id: id, works: works, since: c.Runtime.Elapsed(), hold: longestHold}
	p.keeper = k
	if k.isReserved() {
		k.turn = p.standing().own
	}
	c.Runtime.Go(func() {
		for !k.stopped.Wait(c.Runtime, keeperRest) && (!k.isReserved() || !k.held().IsZero()) {
			k.ask()
		}
		k.release()
	})
}

// Stop ends Keep. The Place may be nil.
func (p *Place) Stop() {
	if p.isKept() {
		p.keeper.stopped.Open()
	}
}

func (p *Place) isKept() bool { return p != nil && p.keeper != nil }

// makeWay has the call hold no turn from now on.
func (p *Place) makeWay() {
	if p.isKept() {
		p.keeper.inRound.Store(true)
	}
}

func (k *keeper) isReserved() bool { return k.place.waited == nil }

func (k *keeper) wantsTurn() bool {
	return k.works != nil && k.place.wait() >= keeperRest && k.works() && !k.inRound.Load() && !k.stopped.IsOpen()
}

// ask makes one query, which renews the turn, and then takes the turn if it should.
func (k *keeper) ask() {
	p := k.place
	if !k.wantsTurn() || k.Runtime.Elapsed()-k.since >= k.hold {
		k.release()
	}
	o := k.askAtFloor(p)
	o.pinned = o.pinned && p.IsLate()
	_ = o.run(func() error { // the next one covers the gap
		isSending := p.wait() < keeperRest && o.window.Num <= o.ownWindow
		if isSending || k.works == nil && !p.IsLate() {
			return nil
		}
		q := question{ballot: k.held()}
		if !q.ballot.IsZero() {
			q.intent, o.asksAll = wire.Propose, true
		}
		t, err := o.query(q)
		if err != nil {
			return err
		}
		k.hold = k.holdBeside(o, &t.winner)
		if t.passes(q.ballot) {
			k.release() // a bid has reached the third owner first
		}
		if k.hold == 0 || !k.held().IsZero() || !k.wantsTurn() || p.IsLate() {
			return nil
		}
		return k.announce(o)
	})
}

func (k *keeper) announce(o *op) error {
	attempt := (&writer{op: o, attempt: uint32(k.Runtime.Uint64()) | blindMark}).markedAttempt()
	o.asksAll = true
	ballot, _, err := o.announce(cmp.Or(k.id, k.newWriteID()), attempt, question{})
	if err != nil || k.place.standing().own != ballot {
		o.withdraw(ballot)
		return err
	}
	k.since = k.Runtime.Elapsed()
	k.setTurn(ballot)
	return nil
}

// holdBeside says for how long the call may hold the key's turn. With versions it cannot go beneath a plain save either,
// so those wait too, but only for as long as a few syncs of the call's own may take. The first conditional write would
// end a reservation, so that does not wait for one, unless plain saves take turns too.
func (k *keeper) holdBeside(o *op, winner *record.Record) time.Duration {
	const syncs = 4
	switch {
	case isSwap(winner), winner.Meta.RetaggedAt() != 0, k.isReserved() && !o.versioned():
		return longestHold
	case o.versioned() && !k.isReserved():
		return min(Lenient+syncs*o.commits.Time(), longestHold)
	}
	return 0
}

// isSwap reports whether a value's client may have given a condition.
func isSwap(v *record.Record) bool { return len(v.Lineage) > 0 && !v.Blind }

func (k *keeper) held() record.Ballot {
	k.place.mu.Lock()
	defer k.place.mu.Unlock()
	return k.turn
}

// setTurn returns the ballot that was held.
func (k *keeper) setTurn(ballot record.Ballot) (held record.Ballot) {
	k.place.mu.Lock()
	defer k.place.mu.Unlock()
	held, k.turn = k.turn, ballot
	return held
}

// release gives the turn up. A reservation's only runs out, since it is that of other attempts too.
func (k *keeper) release() {
	if held := k.setTurn(record.Ballot{}); !held.IsZero() && !k.isReserved() {
		k.withdrawFrom(k.place.standing().key, held)
	}
}

// adoptTurn gives a write the ballot that its keeper holds, if any.
func (w *writer) adoptTurn() {
	if !w.Place.isKept() || !w.Place.keeper.wantsTurn() {
		return
	}
	k := w.Place.keeper
	ballot := k.setTurn(record.Ballot{})
	if ballot.IsZero() {
		return
	}
	if !ballot.Above(w.Above) {
		k.setTurn(ballot) // the keeper gives it up once the write begins a round
		return
	}
	w.Place.Stop()
	w.id, w.opened, w.key.Bucket, w.attempt = ballot.Write, ballot.Window, w.Place.standing().key.Bucket, ballot.Attempt
	w.turnKept, w.placedIn, w.heardIn = ballot, w.key.Bucket, w.key.Bucket
	w.originate(ballot)
}

// hasHeldTurn reports whether adoptTurn has kept a ballot for the round of a write without versions.
func (w *writer) hasHeldTurn() bool {
	return w.If != nil && !w.versioned() && w.turnKept.Window == w.window.Num
}

// outwait has a long call's read wait for the end of a round's turn, once for each promise, and reports whether it has.
// The owners know better than this server how long their syncs take. It stands just behind that round, and so ahead of
// the turn that the keeper holds.
func (r *reader) outwait(promise record.Ballot) bool {
	if !r.place.isKept() || promise == r.outwaited || promise.Window != r.window.Num {
		return false
	}
	r.outwaited = promise
	behind := record.Ballot{Window: promise.Window, Counter: promise.Counter + 1, Write: r.newWriteID()}
	_, _ = r.query(question{intent: wire.Turn, ballot: behind}) // the next look fails too, if this does
	r.withdraw(behind)
	return true
}

// Below returns a Coordinator whose ballots are dated before the turn that a call holds, if that is high enough.
func (c *Coordinator) Below(p *Place) *Coordinator {
	if !p.isKept() {
		return c
	}
	below := *c
	below.Now = func() time.Time {
		if turn := p.keeper.held(); !turn.IsZero() {
			return time.Unix(0, turn.Date()).Add(-time.Millisecond)
		}
		return c.Now()
	}
	return &below
}
