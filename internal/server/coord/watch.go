package coord

import (
	"sync"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

const (
	// looksPerGrace is how often a Watch reads its key in the time for which a tombstone is certain to be kept.
	looksPerGrace = 4
	// watchTick is the longest that it goes by one setting of grace.
	watchTick = 500 * time.Millisecond
)

// Watch follows a key for a call that its own work may make late. It knows which writes are concurrent with the call,
// and remembers a delete that the owners may since have forgotten.
type Watch struct {
	c      *Coordinator
	key    record.Key
	waited func() time.Duration
	// before is the key's ceiling as the call began.
	before record.Version
	// beganTooLate is set if the first look may have missed a delete that followed the call's reservation.
	beganTooLate bool
	stopped      env.Latch

	mu sync.Mutex
	// last is the latest value that a look has found, and looked is when the latest look began, or else the call.
	// It is confirmed if it is above before.
	last   record.Record
	looked time.Duration
}

// Watch begins to follow a key. waited and since are as in a Write. The Watch must be stopped.
func (c *Coordinator) Watch(ref Ref, waited func() time.Duration, since *Reservation) (*Watch, error) {
	o := c.newOp(ref)
	w := &Watch{c: c, waited: waited, looked: c.Runtime.Elapsed() - waited()}
	err := o.run(func() error {
		began := c.Runtime.Elapsed()
		t, err := o.query(question{intent: wire.Propose})
		if err == nil {
			w.key, w.before = o.key, o.ceiling(t)
			w.beganTooLate = since != nil && t.winner.Origin.IsZero() && o.mayMissDelete(c.ageOf(since))
			w.note(o, began, &t.winner)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	c.Runtime.Go(w.follow)
	return w, nil
}

// Stop ends the Watch, which may be nil.
func (w *Watch) Stop() {
	if w != nil {
		w.stopped.Open()
	}
}

// follow reads nothing for a call that is not waiting, such as one whose client is still sending.
func (w *Watch) follow() {
	interval := func() time.Duration { return max(w.c.Config().Settings.GracePeriod()/looksPerGrace, Prompt) }
	for !w.stopped.Wait(w.c.Runtime, min(interval(), watchTick)) {
		if unseen := w.unseen(); unseen < interval() && !w.windowBegan(unseen) {
			continue
		}
		began, o := w.c.Runtime.Elapsed(), w.c.newOp(ByID(w.key))
		if winner, err := (&reader{op: o}).resolve(); err == nil {
			w.note(o, began, &winner)
		}
	}
}

// windowBegan reports whether the key has had a window open or settle within a span. The next one's owners may not be sent its tombstone.
func (w *Watch) windowBegan(span time.Duration) bool {
	route := w.c.Config().RouteOf(w.key)
	return route != nil && (w.c.Within(span, route.Last().Start) || w.c.Within(span, route.SettledAt))
}

// unseen returns for how long the call has waited with no look at its key.
func (w *Watch) unseen() time.Duration {
	_, unseen := w.seen()
	return min(unseen, w.waited())
}

// note takes what a look has found. To find nothing says nothing if a delete since the last look may have left no trace.
func (w *Watch) note(look *op, began time.Duration, winner *record.Record) {
	if winner.Origin.IsZero() && look.mayMissDelete(w.unseen()) {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.looked = began
	if winner.Origin.Above(w.last.Origin) {
		w.last = *winner
	}
}

// seen returns the latest value that the key is known to have had, and for how long the key has not been read.
func (w *Watch) seen() (last record.Record, unseen time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.last, w.c.Runtime.Elapsed() - w.looked
}

// Replaced reports whether the call can be put just before a concurrent write, where nobody could see it.
// The call must have no condition, and must have had no effect.
func (w *Watch) Replaced() bool {
	looks := 1
	if w.c.Late(w.waited()) {
		looks = replacementLooks
	}
	arrived := w.c.counterAgo(w.waited())
	return w.c.awaitValue(w.key, looks, func(v *record.Record) bool { return replaces(v, w.before, arrived) })
}
