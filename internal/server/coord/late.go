package coord

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/env"
)

const (
	// Prompt is how long, beyond two steady commits of at most as long, a call may have waited and still go above whatever it finds.
	Prompt = 100 * time.Millisecond
	// Rounds take turns. A conditional write's wait for its own is excused for up to turnCommits steady commits, and longestTurns.
	turnCommits  = 6
	longestTurns = time.Second
	// replacementLooks is how often, replacementPause apart, a late write looks for one that has provably replaced it.
	replacementLooks = 5
	replacementPause = 20 * time.Millisecond
	// beganFormat is the format from which a value says when its call began, and whether that had a condition.
	beganFormat format.Level = 4
)

// ErrLate refuses a call that was held up, and would undo one that began after it arrived. Its client may have given up unseen.
var ErrLate = fmt.Errorf("%w: the call was held up, and a later one has passed it", ErrUnavailable)

// Late reports whether a call that has waited for so long may have lost its client, and been followed by another.
func (c *Coordinator) Late(waited time.Duration) bool {
	return waited > Prompt+2*min(c.allowedCommit(), Prompt)
}

// Dated returns a Coordinator for a call whose client has dated it. That client begins nothing else until Prompt is over.
func (c *Coordinator) Dated() *Coordinator {
	dated := *c
	dated.dated = true
	return &dated
}

// allowedCommit is the unit in which a call may wait beyond Prompt, and not be late.
func (c *Coordinator) allowedCommit() time.Duration {
	if c.dated {
		return 0
	}
	return c.steadyCommits.Time()
}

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
		return waited, w.Late(waited - min(w.inLine, turnCommits*w.allowedCommit(), longestTurns))
	}
	return waited, w.Late(waited)
}

// cameLater reports whether the write is late, and a version's counter dates from after its arrival.
func (w *writer) cameLater(counter uint64) bool {
	waited, late := w.waited()
	return late && w.Within(waited, config.Time(counter))
}

// counterAgo returns the counter of a version that was chosen some time ago.
func (c *Coordinator) counterAgo(age time.Duration) uint64 {
	return uint64(max(c.Now().Add(-age).UnixNano(), 0))
}

// began returns when the call began, as a counter. It is zero if a version that is chosen now would say so.
func (w *writer) began() uint64 {
	if r := cmp.Or(w.Reserved, w.Since); r != nil {
		return uint64(max(r.At, 0))
	}
	if waited, late := w.waited(); late {
		return w.counterAgo(waited)
	}
	return 0
}

// ceiling returns a version that is no lower than any that was confirmed or announced before a query.
// That includes a tombstone which only some owners have forgotten, since it is from an earlier window.
func (o *op) ceiling(t *findings) record.Version {
	return record.Version{Window: o.window.Num, Counter: t.counter(), Write: math.MaxUint64, Attempt: math.MaxUint32}
}

// watch returns the write's Watch, unless that is of a bucket that has been deleted.
func (w *writer) watch() *Watch {
	if w.Watch == nil || w.Watch.key != w.key {
		return nil
	}
	return w.Watch
}

// yieldTo returns nil if the write may replace a winner.
func (w *writer) yieldTo(winner *record.Record) error {
	waited, late := w.waited()
	latest, unseen := *winner, waited
	if watch := w.watch(); watch != nil && winner.Origin.IsZero() {
		latest, unseen = watch.seen()
	}
	if w.cameLater(cmp.Or(latest.Began, latest.Origin.Counter)) || w.Since != nil && (latest.Origin.Above(*w.before) || w.key.Bucket != w.Since.Bucket) {
		return ErrLate
	}
	if w.Value.Live && winner.Origin.IsZero() && (late && w.mayMissDelete(min(unseen, waited)) || w.mayMissDeleteSinceReserved()) {
		return ErrLate
	}
	return nil
}

// mayMissDeleteSinceReserved is mayMissDelete for a write that is sent only once. The network may have held it back unseen.
func (w *writer) mayMissDeleteSinceReserved() bool {
	unseen := w.ageOf(w.Since)
	if watch := w.watch(); watch != nil && !watch.beganTooLate {
		_, unwatched := watch.seen()
		unseen = min(unseen, unwatched)
	}
	return w.Late(unseen) && w.mayMissDelete(unseen)
}

// ageOf returns zero for no reservation.
func (c *Coordinator) ageOf(r *Reservation) time.Duration {
	if r == nil {
		return 0
	}
	return c.Now().Sub(r.At.Std())
}

// mayMissDelete reports whether a delete within the span that ends now may have left no trace on the window's owners.
// They forget it once the floor has passed it and grace is over, and new owners are not sent it even within grace.
// The owners may know of a higher floor than this server, but of none above the window that they have answered for.
func (o *op) mayMissDelete(span time.Duration) bool {
	return o.mayHaveForgotten(span) || o.Within(span, o.chain.TombstonesSince(o.window.Num))
}

// mayHaveForgotten reports whether the window may have settled within a span, and over a grace period ago.
func (o *op) mayHaveForgotten(span time.Duration) bool {
	cfg := o.Feed.Current()
	grace, route := o.config.Settings.GracePeriod(), cfg.Route(o.chain.ID)
	switch {
	case span <= grace:
		return false
	case route == nil || route.Settled > o.window.Num:
		return true
	case route.Settled < o.window.Num: // it has not, unless this server has yet to hear of it
		return slices.ContainsFunc(o.window.Owners[:], func(id config.ServerID) bool { return o.Peers.NewestConfig(id) > cfg.Version })
	}
	settled := cmp.Or(route.SettledAt, o.window.Start)
	return o.Within(span, settled) && !o.Within(grace, settled)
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

// replaces reports whether a call with no condition can be put just before a confirmed value. That value must be concurrent
// with the call, whose ceiling is before, and must be from no call that began earlier, whose client may have gone.
func replaces(v *record.Record, before record.Version, began uint64) bool {
	return (len(v.Lineage) == 0 || v.Blind) && v.Origin.Above(before) && (v.Began == 0 || v.Began > began)
}

// awaitValue reads a key a few times, and reports whether its value was ever as wanted.
func (c *Coordinator) awaitValue(k record.Key, looks int, wanted func(*record.Record) bool) bool {
	for look := range looks {
		if look > 0 {
			env.Sleep(c.Runtime, replacementPause)
		}
		winner, err := (&reader{op: c.newOp(ByID(k))}).resolve()
		if err != nil || wanted(&winner) {
			return err == nil
		}
	}
	return false
}

// awaitReplacement ends a late write with no condition, which has had no effect and can have none. It has succeeded all
// the same if it can be put just before a concurrent write, or if it is a delete and finds no file. On a busy key that soon happens.
func (w *writer) awaitReplacement() error {
	began, watch := w.began(), w.watch()
	if watch != nil {
		if last, _ := watch.seen(); replaces(&last, watch.before, began) {
			return errReplaced
		}
	}
	replaced := w.awaitValue(w.key, replacementLooks, func(v *record.Record) bool {
		// A whole lineage ends in a plain write. One that began before this write has seen its announcement, and so has a lineage.
		followsOne := len(v.Lineage) > 0 && len(v.Lineage) < keptLineage && v.Lineage[len(v.Lineage)-1].Above(*w.before)
		return followsOne || replaces(v, *w.before, began) || watch != nil && replaces(v, watch.before, began) || !w.Value.Live && !v.Live
	})
	if replaced {
		return errReplaced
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

// yieldToUploads refuses a late deletion of a bucket in which an upload has been begun, or sent a part, since the call arrived.
func (o *op) yieldToUploads(waited func() time.Duration) error {
	for _, prefix := range []string{record.UploadsPrefix(""), record.AllParts} {
		passed := false
		err := o.each(prefix, "", 100, func(l Listed) bool {
			passed = o.Within(waited(), config.Time(l.Record.Origin.Counter))
			return !passed
		})
		if passed {
			return ErrLate
		}
		if err != nil {
			return err
		}
	}
	return nil
}
