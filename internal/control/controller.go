package control

import (
	"bytes"
	"errors"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/groups"
	"baton.example/baton/internal/control/orders"
	"baton.example/baton/internal/control/redeploy"
	"baton.example/baton/internal/control/routes"
	"baton.example/baton/internal/control/status"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// rivalPoll is how often a controller that writes nothing looks whether another one has.
const rivalPoll = 250 * time.Millisecond

const (
	// crowd is how many requests at once show that their callers will be back with more.
	crowd = 8
	// longestGather bounds how long they are waited for, and so how late all else can be decided.
	longestGather = 500 * time.Millisecond
)

// controller is a member for the term in which it leads. Handlers use its view, requests and advice.
type controller struct {
	status.View
	member   *Member
	requests *queue
	advice   atomic.Pointer[wire.ReportReply] // as of the last round
	polled   time.Duration
	reached  time.Duration   // when it last noted the servers' logs in the config
	settings config.Settings // that the timers were drawn up under

	mustProbe bool // a server has gone down since the config was last known to be able to change
	// stepped is when it last stepped the calendar on.
	stepped time.Duration
}

func newController(m *Member) *controller {
	c, term := m.Config(), core.NewTerm(m.rt, m.opts.Log, m.heartbeats)
	t := &controller{
		View: status.View{
			PlainMembers: m.opts.Ledger.PlainMembers,
			Term:         term, Routes: routes.NewTracker(term), Groups: groups.NewTracker(term, c),
			Audits: m.opts.Audit != nil, Audited: &m.audited,
		},
		member: m, requests: &queue{rt: m.rt, wake: m.wake, frozen: &term.Frozen}, settings: c.Settings,
	}
	var all []config.RouteID
	for r := range c.Routes() {
		all = append(all, r.ID)
	}
	t.follow(c, all)
	t.Began = m.rt.Elapsed() // reports are refused until now, so that time is no silence
	t.judge()
	return t
}

// current reports whether what the term has derived still holds. After a snapshot, or a rival's change of the
// settings, a new term derives it afresh.
func (t *controller) current() bool {
	return t.Config == t.member.Config() && t.Config.Settings == t.settings
}

// follow brings the controller up to a config, if that comes next after its own.
func (t *controller) follow(next *config.Config, changed []config.RouteID) {
	if next.Version == t.Config.Version+1 || t.Config.Version == 0 {
		t.Routes.Observe(t.Config, next, changed)
		t.Observe(next, changed)
	}
}

// judge decides which servers are up, and what all of them are told.
func (t *controller) judge() {
	if t.CheckHealth() {
		t.mustProbe = true
	}
	t.advice.Store(t.advise(*t.Health.Load()))
}

func (t *controller) startDraft() *orders.Draft {
	d := t.NewDraft()
	return &orders.Draft{Draft: d, Routes: t.Routes.In(d), Groups: t.Groups.In(d)}
}

// round drafts one delta from the waiting requests and the dirty routes, writes it, and answers.
func (t *controller) round() {
	m := t.member
	if now := m.rt.Elapsed(); now-t.polled >= rivalPoll {
		t.polled = now
		if _, err := m.follow(0); err != nil {
			m.note(err)
		}
		if !t.current() {
			return
		}
	}
	t.judge()
	t.probe()
	d := t.startDraft()
	decided, deferred := decide(d, t.requests.take())
	t.requests.putBack(deferred)
	d.Routes.Maintain()
	d.Groups.Maintain()
	redeploy.EndAbandonedExcuses(d.Draft)
	d.Groups.Review()
	reviewed := d.Routes.Review()
	d.Groups.CloseEras()
	t.noteReaches(d.Draft)
	t.stepCalendar(d.Draft)
	d.NoteStrays()
	d.ForgetFormer()
	d.NoteRefutations()

	began := m.rt.Elapsed()
	err := m.commit(d.Draft, len(decided) > 0)
	if err != nil {
		m.note(err)
		for _, id := range reviewed {
			t.Dirty[id] = struct{}{}
		}
		t.polled = m.rt.Elapsed() - rivalPoll
	}
	took, callers := m.rt.Elapsed()-began, t.requests.count()+len(decided)
	for _, r := range decided {
		if frozen, is := errors.AsType[FrozenError](err); is {
			r.reply = core.NotReady(frozen.Error())
		} else if err != nil {
			// The sender asks again. Every request is harmless to repeat, so it does not matter what was written.
			r.reply = &wire.Reply{Status: wire.NotLeader, Problem: wire.WriteInDoubt}
		} else if r.reply.Version == 0 {
			r.reply.Version = t.Config.Version
		}
		r.answer(r.reply)
	}
	if t.Config == d.Config {
		return
	}
	// Every server pays for each version. Callers who have just been answered would miss the next one by a little, and
	// need one of their own. What a version costs shows in how long it took, so a small cluster hardly waits.
	if callers >= crowd {
		t.requests.gather(callers, min(took, longestGather))
	}
	if len(deferred) > 0 {
		m.wake.Notify()
	}
}

// decide puts the requests to the draft, and returns those that it has a reply for and those that must wait.
func decide(d *orders.Draft, requests []*request) (decided, deferred []*request) {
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

// commit writes the delta. On success the draft's config was the latest at some moment after its requests arrived,
// so no answer is stale. A write proves that by its compare-and-swap, and answers without a write need a read.
func (m *Member) commit(d *core.Draft, answering bool) error {
	if encoded := d.Delta.Encode(); !bytes.Equal(encoded, new(config.Delta).Encode()) {
		return m.write(encoded)
	}
	if !answering {
		return nil
	}
	latest, err := m.opts.Ledger.Latest()
	if err == nil && latest != d.Config.Version {
		return ErrConflict
	}
	return err
}
