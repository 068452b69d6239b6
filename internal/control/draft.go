package control

import (
	"bytes"
	"slices"
	"time"

	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// draft is a delta in the making. Every decision in it is taken on the config before it, so each route, group,
// bucket name and server is the subject of one decision at most. A second one waits for the next round.
type draft struct {
	term    *term
	config  *config.Config
	health  place.Healths
	now     config.Time // the cluster's time
	timed   bool        // now no longer rests on this member's own clock. Until then nothing is dated by it.
	elapsed time.Duration

	delta         config.Delta
	claimed       routeSet
	claimedGroups groupSet
	created       map[string]bool // bucket names
	placer        *place.Placer   // nil until needed
	reservedIn    *place.Placer   // the placer whose rooms allow for the moves that are planned or under way
	reported      disks           // nil until needed
}

func (t *term) newDraft() *draft {
	return &draft{
		term: t, config: t.config, health: *t.health.Load(),
		timed: t.time.informed(), now: t.time.now(), elapsed: t.member.rt.Elapsed(),
		claimed: routeSet{}, claimedGroups: groupSet{}, created: map[string]bool{},
	}
}

// informed reports whether the time is known, and every server is known to be up or down. Placement waits for that.
func (d *draft) informed() bool {
	return d.elapsed-d.term.began >= silence || d.timed && !slices.Contains(d.health[1:], place.Unknown)
}

// isFree reports whether the draft is free for a decision that may concern any route.
func (d *draft) isFree() bool {
	return len(d.claimed)+len(d.delta.PutPlans)+len(d.delta.Boots)+len(d.delta.Leave)+len(d.delta.GiveUp) == 0 &&
		d.delta.Redeploy == nil && d.informed()
}

// maintain takes one kind of decision that nobody has ordered, such as replacing a dead server. These wait for a draft in which no route is claimed.
func (d *draft) maintain() {
	if !d.isFree() {
		return
	}
	d.splitAsPlanned()
	if !d.isFree() || d.elapsed-d.term.maintained < maintainEvery {
		return
	}
	d.term.maintained = d.elapsed
	d.releaseOldHolders()
	for _, task := range []func(){d.replace, d.relieveFull, d.splitOutgrown} {
		if d.isFree() {
			task()
		}
	}
}

// decide puts the requests to the draft, and returns those that it has a reply for and those that must wait.
func (d *draft) decide(requests []*request) (decided, deferred []*request) {
	for _, r := range requests {
		r.reply = r.decide(d)
		if r.reply != nil {
			decided = append(decided, r)
		} else {
			deferred = append(deferred, r)
		}
	}
	return decided, deferred
}

// reviewDirty reviews the dirty routes, and returns them.
func (d *draft) reviewDirty() []config.RouteID {
	t := d.term
	t.progress.collect(t.dirty)
	t.byClock.collect(d.now, t.dirty)
	t.byElapsed.collect(d.elapsed, t.dirty)
	// A server would not count for a window fixed in the delta that boots it.
	if len(t.dirty) == 0 || len(d.delta.Boots)+len(d.delta.GiveUp) > 0 {
		return nil
	}
	ids := t.dirty.sorted()
	t.dirty = routeSet{}
	for _, id := range ids {
		r := d.config.Route(id)
		windows := t.progress.of(id, r)
		// A claimed route changes in this delta, which makes it dirty again.
		if _, claimed := d.claimed[id]; r != nil && !claimed {
			d.review(r, windows)
		}
	}
	return ids
}

// commit writes the delta. On success the draft's config was the latest at some moment after its requests arrived,
// so no answer is stale. A write proves that by its compare-and-swap, and answers without a write need a read.
func (d *draft) commit(answering bool) error {
	m := d.term.member
	if encoded := d.delta.Encode(); !bytes.Equal(encoded, new(config.Delta).Encode()) {
		return m.write(encoded)
	}
	if !answering {
		return nil
	}
	latest, err := m.opts.Ledger.Latest()
	if err == nil && latest != d.config.Version {
		return ErrConflict
	}
	return err
}

// reached reports whether a time of day has come. If not, the route is reviewed when it does.
func (d *draft) reached(r *config.Route, at config.Time) bool {
	return d.term.byClock.reached(r.ID, at, d.now)
}

// passed is like reached, for the monotonic clock.
func (d *draft) passed(r *config.Route, at time.Duration) bool {
	return d.term.byElapsed.reached(r.ID, at, d.elapsed)
}

// lastedFor reports whether the route's last window was fixed at least that long ago, as far as this term has seen.
func (d *draft) lastedFor(r *config.Route, span time.Duration) bool {
	return d.passed(r, d.term.routes[r.ID].seen+span)
}

// renewNow appends a window with the same owners, and opens it at once, and with it any that was waiting for its start.
// It must be the draft's first Fix of the route.
func (d *draft) renewNow(r *config.Route, closed bool) {
	last := r.Last()
	d.delta.Fix = append(d.delta.Fix, config.Fix{Route: r.ID, Start: d.now, Owners: last.Owners, Loan: last.Loan, Closed: closed})
	d.open(r, last.Num+1)
}

func (d *draft) open(r *config.Route, n record.WindowNum) {
	d.delta.Open = append(d.delta.Open, config.Progress{Route: r.ID, Window: n})
}
