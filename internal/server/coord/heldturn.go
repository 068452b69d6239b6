package coord

import (
	"errors"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// A long call may replace no write that comes once it is late, so it would starve beside an autosave. It takes the
// key's turn in time instead, and conditional writes and changes of tags wait for it (rule L5).

const (
	// longestHold leaves those that wait half of their patience.
	longestHold = Patience / 2
	// renewEvery is well within a turn.
	renewEvery = 50 * time.Millisecond
)

// holdBeside says for how long a call may hold a key's turn. With versions it cannot hide beneath a plain save either,
// so those wait too, but only for as long as a few syncs of the call's own may take.
func (o *op) holdBeside(winner *record.Record) time.Duration {
	const syncs = 4
	switch {
	case isContested(winner):
		return longestHold
	case o.versioned():
		return min(Lenient+syncs*o.commits.Time(), longestHold)
	}
	return 0
}

func (p *Pulse) isRunningLate() bool {
	return p.waited() >= pulseRest && p.works() && !p.inRound.Load()
}

// makeWay has the Pulse, which may be nil, hold no turn from now on.
func (p *Pulse) makeWay() {
	if p != nil {
		p.inRound.Store(true)
	}
}

// holdTurn announces a ballot again and again, for as long as the call needs it.
func (p *Pulse) holdTurn(c *Coordinator) {
	o, id, began := c.newOp(ByID(p.first.key)).within(longestHold), c.newWriteID(), c.Runtime.Elapsed()
	o.asksAll = true
	attempt := uint32(blindMark)
	if p.id != 0 {
		id, attempt = p.id, attempt|uint32(id) // other attempts may have the same id
	}
	wanted := func() bool { return c.Runtime.Elapsed()-began < p.hold && !o.expired() }
	var ballot record.Ballot
	announce := func() (err error) {
		ballot, _, err = o.announce(id, (&writer{op: o, attempt: attempt}).markedAttempt(), question{})
		if err == nil && Late(p.waited()) {
			return ErrLate
		} else if err == nil {
			p.setTurn(ballot)
		}
		return err
	}
	renew := func() error {
		t, err := o.query(question{intent: wire.Propose, ballot: ballot})
		if err == nil && t.passes(ballot) && !p.stopped.IsOpen() {
			return announce() // a bid has reached the third owner first
		}
		return err
	}
	err := o.run(announce)
	for err == nil && wanted() && !p.stopped.Wait(c.Runtime, renewEvery) && p.isRunningLate() {
		_ = p.ask(c) // the next one covers the gap
		err = o.run(renew)
	}
	if held := p.setTurn(record.Ballot{}); (!held.IsZero() || errors.Is(err, ErrLate)) && o.chain != nil {
		o.withdraw(ballot)
	}
}

// HoldReserved is Pulse for a long call that has a reservation. It only keeps that ballot's turn. The first conditional
// write would end the reservation, so it does not wait for the key to be contested, unless plain saves take turns too.
func (c *Coordinator) HoldReserved(name string, r Reservation, works func() bool) *Pulse {
	p, o := new(Pulse), c.newOp(ByID(record.Key{Bucket: r.Bucket, Name: name})).within(longestHold)
	o.asksAll = true
	needed := !r.Swap
	renew := func() error {
		t, err := o.query(question{intent: wire.Propose, ballot: r.Ballot})
		needed = err == nil && (isContested(&t.winner) || !o.versioned()) && !t.passes(r.Ballot)
		return err
	}
	c.Runtime.Go(func() {
		for needed && !o.expired() && !p.stopped.Wait(c.Runtime, renewEvery) && works() {
			if o.run(renew) != nil {
				return
			}
		}
	})
	return p
}

// isSwap reports whether a value's client may have given a condition.
func isSwap(v *record.Record) bool { return len(v.Lineage) > 0 && !v.Blind }

// isContested reports whether a value has had a change of a kind that a late call can neither replace nor hide beneath.
func isContested(v *record.Record) bool { return isSwap(v) || v.Meta.RetaggedAt() != 0 }

// setTurn returns the ballot that was held.
func (p *Pulse) setTurn(ballot record.Ballot) (held record.Ballot) {
	p.mu.Lock()
	defer p.mu.Unlock()
	held, p.turn = p.turn, ballot
	return held
}

// Beside returns a Coordinator for the reads of a call that has a Pulse, which may be nil. If one of those needs a
// round on the Pulse's key, the Pulse gives up the turn for which that round would wait.
func (c *Coordinator) Beside(p *Pulse) *Coordinator {
	beside := *c
	beside.pulse = p
	return &beside
}

func (o *op) hasPulse() bool { return o.pulse != nil && o.pulse.first.key == o.key }

// outwait has a read beside a Pulse wait for the end of a round's turn, once for each promise, and reports whether it has.
// The owners know better than this server how long their syncs take. It stands just behind that round, and so ahead of
// the turn that the Pulse holds.
func (r *reader) outwait(promise record.Ballot) bool {
	if !r.hasPulse() || promise == r.outwaited || promise.Window != r.window.Num {
		return false
	}
	r.outwaited = promise
	behind := record.Ballot{Window: promise.Window, Counter: promise.Counter + 1, Write: r.newWriteID()}
	_, _ = r.query(question{intent: wire.Turn, ballot: behind}) // the next look fails too, if this does
	r.withdraw(behind)
	return true
}

// takeHeldTurn returns the ballot that adoptTurn has kept for the round of a write without versions, or zero.
func (w *writer) takeHeldTurn() (none record.Ballot) {
	if !w.hasHeldTurn() {
		return none
	}
	w.heldTurn = w.takePlace()
	return w.heldTurn
}

func (w *writer) hasHeldTurn() bool {
	return w.If != nil && !w.versioned() && w.placeKept.Window == w.window.Num
}

// Below returns a Coordinator whose ballots are dated before the turn that a Pulse holds, if that is high enough.
func (c *Coordinator) Below(p *Pulse) *Coordinator {
	if p == nil {
		return c
	}
	below := *c
	below.Now = func() time.Time {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.turn.IsZero() {
			return c.Now()
		}
		return time.Unix(0, p.turn.Date()).Add(-time.Millisecond)
	}
	return &below
}

// adoptTurn gives a write the ballot that its Pulse holds, if any.
func (w *writer) adoptTurn() {
	p := w.Pulse
	if p == nil || p.waited == nil || !p.isRunningLate() {
		return
	}
	ballot := p.setTurn(record.Ballot{})
	if ballot.IsZero() {
		return
	}
	if !ballot.Above(w.Above) {
		p.setTurn(ballot) // the Pulse gives it up once the write begins a round
		return
	}
	p.Stop()
	w.id, w.opened, w.key.Bucket, w.attempt = ballot.Write, ballot.Window, p.first.key.Bucket, ballot.Attempt
	w.Sight.ticket, w.placeKept, w.placedIn, w.heard = ballot, ballot, w.key.Bucket, true
	w.originate(ballot)
}
