package coord

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/assert"
	"baton.example/baton/internal/sys/env"
)

// This file takes the deletes of many keys through their steps together, with one message to an owner for each step.
// Each key has its own request and its own decisions. One that meets anything unusual goes on alone, from where it is.

const (
	// aloneAtOnce is how many of those go on at a time, and routesAtOnce how many routes are asked.
	aloneAtOnce, routesAtOnce = 32, 16
	// manyHedge is how much longer than for one key the best owners get to answer for many.
	manyHedge = 50 * time.Millisecond
)

// Delete is one of the plain deletes of a call. Records is the Coordinator that guards its key.
type Delete struct {
	Records *Coordinator
	Ref     Ref
	Write   Write
}

// member is one key's request.
type member struct {
	*writer
	question question
	found    *findings
	// ended says that err is its outcome.
	ended bool
	err   error
}

// together runs a step for each group of members that can share messages, and then has the others go on alone.
func together(members []*member, step func([]*member), alone func(*member) error) {
	var groups [][]*member
	for _, m := range members {
		if m.ended || m.route() != nil || m.versioned() || m.config.Format < format.Seven {
			continue
		}
		i := slices.IndexFunc(groups, func(g []*member) bool { return g[0].under() == m.under() && len(g) < wire.MostKeys })
		if i < 0 {
			i, groups = len(groups), append(groups, nil)
		}
		groups[i] = append(groups[i], m)
	}
	rt := members[0].Runtime
	env.Each(rt, groups, routesAtOnce, step)
	left := slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return m.ended })
	env.Each(rt, left, aloneAtOnce, func(m *member) { m.err = alone(m) })
}

var errTooLarge = errors.New("the answers do not fit in one message")

// queryAll is query for each member's question.
func queryAll(group []*member) error {
	lead, many := *group[0].op, new(wire.Many)
	for _, m := range group {
		m.found, many.Queries = m.newFindings(), append(many.Queries, m.queryFor(&m.question, false))
	}
	var short error
	lead.extraHedge = manyHedge
	err := lead.consult(func(bool, bool) wire.Request { return wire.Request{Many: many} }, func(voter config.Voter, r *wire.Reply) {
		if len(r.Many) != len(group) {
			short = errTooLarge
			return
		}
		for i, m := range group {
			m.weigh(m.found, voter, r.Many[i])
		}
	}, func() verdict { return enough })
	err = cmp.Or(err, short)
	for _, m := range group {
		m.conclude(&m.question, m.found, err)
	}
	return err
}

// announceAll is announce for each member that is in time, and otherwise only a query.
func announceAll(group []*member) {
	for _, guess := range []bool{true, false} {
		for _, m := range group {
			m.question = question{intent: wire.Propose, guess: guess}
			if !m.Place.IsLate() {
				m.question.ballot = m.choose(m.id, 0)
			}
		}
		if len(group) == 0 || queryAll(group) != nil {
			return
		}
		group = slices.DeleteFunc(slices.Clone(group), func(m *member) bool {
			ballot := m.question.ballot
			m.ended = !guess || ballot.IsZero() || ballot.Counter > m.found.counter()
			return m.ended
		})
	}
}

func announcers(deletes []Delete, call string) (members []*member) {
	for _, d := range deletes {
		w := &writer{op: d.Records.newOp(d.Ref), Write: d.Write, id: d.Records.idOfCall(call)}
		w.place, w.dates.write = w.Place, w.id
		members = append(members, &member{writer: w})
	}
	return members
}

// ReserveAll is Reserve for the deletes of some keys, at least one. They have no Place.
func ReserveAll(deletes []Delete, call string) (_ []Reservation, err error) {
	members, reserved := announcers(deletes, call), make([]Reservation, len(deletes))
	together(members, announceAll, func(m *member) (err error) {
		reserved[slices.Index(members, m)], err = m.Reserve(m.bucket, m.key.Name, call)
		return err
	})
	for i, m := range members {
		if m.ended {
			reserved[i] = m.announced(m.question.ballot)
		}
		err = cmp.Or(err, m.err)
	}
	return reserved, err
}

// TakePlaces is TakePlace for the deletes of some keys, at least one. It returns ErrLate if any is left with no place.
// A delete fails by itself if its query has.
func TakePlaces(deletes []Delete) error {
	members := announcers(deletes, "")
	together(members, announceAll, func(m *member) error { return m.TakePlace(Named(m.bucket, m.key.Name), m.Place, PassRivals) })
	for _, m := range members {
		if m.ended {
			m.Place.savedLately, m.Place.keepsOwn, m.err = m.savedLately(), true, lateUnless(!m.Place.standing().ballot.IsZero())
		}
		if errors.Is(m.err, ErrLate) {
			return m.err
		}
	}
	return nil
}

// adoptPlace has a delete keep the ballot that TakePlaces has announced in time, as it would that of its own first pass.
func (w *writer) adoptPlace() {
	if s := w.Place.standing(); w.Place != nil && w.Place.keepsOwn && !s.own.IsZero() {
		w.id, w.dates.write, w.attempt, w.opened = s.own.Write, s.own.Write, s.own.Attempt, s.own.Window
		w.key.Bucket, w.placedIn = s.key.Bucket, s.key.Bucket
		w.originate(s.own)
	}
}

// DeleteAll is Put for the deletes of some keys of one call, at least one.
func DeleteAll(deletes []Delete) ([]Written, []error) {
	members := make([]*member, len(deletes))
	for i, d := range deletes {
		assert.True(!d.Write.Value.Live && d.Write.If == nil && d.Write.Removal == nil, "only plain deletes share their messages")
		w, err := d.Records.newOp(d.Ref).newWriter(d.Write)
		w.adoptPlace()
		members[i] = &member{writer: w, ended: err != nil, err: err}
	}
	together(members, deleteAll, func(m *member) error { return m.run(m.pass) })
	written, errs := make([]Written, len(members)), make([]error, len(members))
	for i, m := range members {
		written[i], errs[i] = m.outcome(m.err)
	}
	return written, errs
}

// deleteAll is the pass in which a write keeps its ballot, for the members that have one.
func deleteAll(group []*member) {
	group = slices.DeleteFunc(group, func(m *member) bool {
		m.question = question{intent: wire.Propose, ballot: m.Value.Ballot}
		return m.nextStep() != keeping || m.outlived() || m.OthersFirst
	})
	if len(group) == 0 || queryAll(group) != nil {
		return
	}
	abandoned := group[0].Abandoned
	if abandoned != nil {
		abandoned = sync.OnceValue(abandoned) // two owners have heard of every ballot by now
	}
	commitAll(slices.DeleteFunc(group, func(m *member) bool {
		s := m.situation(&m.found.winner)
		s.step, s.promise = keeping, m.found.promise
		if decide(&s).move != commitValue {
			return true
		}
		m.replaced, m.Value.Seams = s.winner.Manifest, m.seamsAfter(s.winner, m.Value.Origin)
		own := m.Abandoned
		defer func() { m.Abandoned = own }()
		m.Abandoned = abandoned
		m.err = m.readyToSend()
		m.ended = m.err != nil
		return m.ended
	}))
}

// commitAll is send for each member's value. It ends those that two owners have taken.
func commitAll(group []*member) {
	if len(group) == 0 {
		return
	}
	many, taken := new(wire.Many), make([]int, len(group))
	for _, m := range group {
		c := &wire.Commit{Under: m.under(), Key: m.key, Record: m.Value}
		c.Record.Stamp, m.sent, many.Commits = m.window.Num, true, append(many.Commits, c)
	}
	lead := *group[0].op
	_ = lead.broadcast(wire.Request{Many: many}).quorum(func(id config.ServerID, r *wire.Reply) bool { // the rest go on alone
		if !lead.window.Counts(id, r.Since) || len(r.Many) != len(group) {
			return false
		}
		for i, answer := range r.Many {
			if answer.Status == wire.OK {
				taken[i]++
			}
		}
		return true
	})
	for i, m := range group {
		m.ended = taken[i] >= config.Quorum
	}
}
