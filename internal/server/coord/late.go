package coord

import (
	"errors"
	"fmt"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/env"
)

const (
	// Prompt is how long, beyond two usual commits, a call may have waited and still go above whatever it finds.
	Prompt = 100 * time.Millisecond
	// turnCommits is how many more usual commits a conditional write may have waited, since rounds take turns.
	turnCommits = 6
	// replacementLooks is how often, replacementPause apart, a late write looks for one that has provably replaced it.
	replacementLooks = 5
	replacementPause = 20 * time.Millisecond
)

// ErrLate refuses a call that was held up, and would undo one that began after it arrived. Its client may have given up unseen.
var ErrLate = fmt.Errorf("%w: the call was held up, and a later one has passed it", ErrUnavailable)

// Late reports whether a call that has waited for so long may have lost its client, and been followed by another.
func (c *Coordinator) Late(waited time.Duration) bool { return waited > Prompt+2*c.commits.Time() }

// Within reports whether an instant of the cluster's time lies in the span that ends now. One that lies ahead comes
// from clocks that were wrong, and says nothing. Only refusals may rest on this.
func (c *Coordinator) Within(span time.Duration, at config.Time) bool {
	age := c.Now().Sub(at.Std())
	return -Prompt < age && age < span
}

// waited returns how long the write has been waiting, if it is late. A reservation orders its attempts with no clock.
func (w *writer) waited() (time.Duration, bool) {
	if w.Waited == nil || w.Reserved != nil {
		return 0, false
	}
	waited := w.Waited()
	if w.If != nil {
		return waited, w.Late(waited - turnCommits*w.commits.Time())
	}
	return waited, w.Late(waited)
}

// cameLater reports whether the write is late, and a version's counter dates from after its arrival.
func (w *writer) cameLater(counter uint64) bool {
	waited, late := w.waited()
	return late && w.Within(waited, config.Time(counter))
}

// ceiling returns a version that is no lower than any that was confirmed before a query found a winner. If it found none,
// some owner may still have a tombstone that the others have forgotten. That is from an earlier window.
func (w *writer) ceiling(winner *record.Record) *record.Version {
	if winner.Origin.IsZero() {
		return new(winner.Version.Max(record.Version{Window: w.window.Num}))
	}
	return &winner.Version
}

// atStart is a ceiling from the start of a long call, or nil.
func (w *writer) atStart() *record.Version {
	if w.Began == nil || w.Began.Bucket != w.key.Bucket {
		return nil
	}
	return &w.Began.Version
}

// yieldTo returns nil if the write may replace a winner.
func (w *writer) yieldTo(winner *record.Record) error {
	if w.cameLater(winner.Origin.Counter) || w.Since != nil && (winner.Origin.Above(*w.before) || w.key.Bucket != w.Since.Bucket) {
		return ErrLate
	}
	// A delete that came later has left no trace, if the floor has passed it and grace is over.
	// The owners may know of a higher floor than this server, but of none above the window that they have answered for.
	waited, late := w.waited()
	if late && w.Value.Live && winner.Origin.IsZero() && waited > w.config.Settings.GracePeriod() && w.Within(waited, w.window.Start) {
		return ErrLate
	}
	return nil
}

// adoptSince gives a write that is sent only once its place. A plain one has the reserved version for as long as it can keep it.
func (w *writer) adoptSince() {
	switch r := w.Since; {
	case r == nil:
	case r.Swap:
		w.before = &r.Base
	default:
		w.before, w.id, w.opened = &r.Version, r.Version.Write, r.Version.Window
		w.key.Bucket, w.attempt = r.Bucket, r.Version.Attempt
		w.originate(r.Version)
		if _, known := w.Feed.Await(r.Config, configWait); known {
			w.placedIn = r.Bucket
		}
	}
}

// mayHideLaterWrites reports whether a fresh ballot could pass the version of a write that began after this one's client left.
func (w *writer) mayHideLaterWrites() bool {
	_, late := w.waited()
	return late || w.Reserved != nil || w.Since != nil
}

// awaitReplacement ends a late write with no condition, which has had no effect and can have none. It has succeeded all
// the same if it can be put just before a concurrent write, or if it is a delete and finds no file. That takes no clock,
// and on a busy key it soon happens.
func (w *writer) awaitReplacement() error {
	for range replacementLooks {
		winner, err := (&reader{op: w.newOp(ByID(w.key))}).resolve()
		if err != nil {
			break
		}
		succession := successionOf(&winner)
		concurrent := len(winner.Lineage) < keptLineage && succession[len(succession)-1].Above(*w.before)
		if concurrent || !w.Value.Live && !winner.Live {
			return errReplaced
		}
		env.Sleep(w.Runtime, replacementPause)
	}
	return ErrLate
}

// endLate is the last word on a write that has come to an outcome.
func (w *writer) endLate(outcome error) error {
	switch {
	case !errors.Is(outcome, ErrLate):
	case w.If != nil:
		outcome = fmt.Errorf("%w: %w", ErrConflict, outcome)
	case w.Waited != nil && w.exposure != inDoubt && w.before != nil && w.window != nil:
		w.withdraw(w.Value.Version)
		outcome = w.awaitReplacement()
	}
	if w.Since != nil && errors.Is(outcome, ErrLate) {
		return ErrReservationExpired // so its client starts it again
	}
	return outcome
}
