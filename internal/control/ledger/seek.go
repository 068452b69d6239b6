package ledger

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"baton.example/baton/internal/proto/format"
)

const (
	// stragglerWait is how long a majority waits for the other members, whose archives may be better.
	stragglerWait = 500 * time.Millisecond
	// quietWait is how long a member waits before it logs why: every start has a short wait.
	quietWait = 2 * time.Second
	// turnWait is how long a member that could found an epoch leaves that to each member before it. It is several of their attempts.
	turnWait = 5 * time.Second
	// turnInquiries is the least number of its own inquiries that such a turn lasts.
	turnInquiries = 5
)

// seek waits until the member is in an epoch. It returns nil once the member must stop.
func (m *member) seek() *session {
	began, logged := time.Now(), ""
	m.unable = began
	for {
		// Read ctx first. If it has ended, no session can begin once the locks below are released, so none is left running.
		stopping := m.ctx.Err() != nil
		m.entering.Lock()
		m.mu.Lock()
		s, waiting := m.session, m.waiting
		m.mu.Unlock()
		m.entering.Unlock()
		if s != nil || stopping {
			return s
		}

		attempt := time.Now()
		err := m.joinOrFound(waiting, time.Since(began))
		if err == nil {
			continue
		}
		if !errors.Is(err, errNotItsTurn) {
			m.unable = time.Now()
		}
		if errors.Is(err, format.ErrUnsupported) {
			m.fail(err) // so that a member that can read the config founds the epoch
		}
		m.noteProblem(err)
		if time.Since(began) > quietWait && err.Error() != logged && m.ctx.Err() == nil {
			logged = err.Error()
			m.Log.Warn("waiting to enter the control plane", "reason", logged)
		}
		// An attempt can decode the whole config, so a slow one is followed by a longer rest.
		sleep(m.ctx, min(max(pollEvery, time.Since(attempt)), time.Second))
	}
}

// noteProblem keeps the reason for a wait, unless a founder has ended that wait during the attempt.
func (m *member) noteProblem(err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.session == nil {
		m.problem = err.Error()
	}
}

func (m *member) joinOrFound(waiting nonce, waited time.Duration) error {
	present, absent := m.poll()
	promised := m.archive.contents().promised
	admits := func(p answer[status]) bool {
		return p.value.Admits && p.value.Rank.Epoch >= promised
	}
	if i := slices.IndexFunc(present, admits); i >= 0 {
		t, err := admitCommand().call(m.net, present[i].address, m.Self)
		if err != nil {
			return fmt.Errorf("joining: %w", err)
		}
		if m.archive.contents().cluster().Differs(t.History.cluster()) {
			err := fmt.Errorf("%s belongs to another cluster than that of the other members: check --controls and which disk is mounted there", m.Dir)
			m.fail(err) // joining would replace the archive
			return err
		}
		return m.enter(waiting, t)
	}
	switch {
	case count(present, isWaiting) < len(present):
		return errors.New("the other members have no leader")
	case count(absent, hasOtherMembers) > 0: // they may be running a control plane of their own
		return fmt.Errorf("the members disagree on who they are: %s", describe(absent))
	case len(present) < majority(m.Members) || len(absent) > 0 && waited <= stragglerWait:
		return fmt.Errorf("too few control members answer: %s", describe(absent))
	case present[0].address == m.Self:
		return m.found(present, absent)
	}
	// The first member may be cut off from the servers, so the others try too, each after its wait.
	err := errors.New(cmp.Or(present[0].value.Problem, "it is about to"))
	if waited > quietWait {
		switch own := m.found(present, absent); {
		case own == nil:
			return nil
		case errors.Is(own, errNotItsTurn):
			err = fmt.Errorf("%w; %w", err, own)
		}
	}
	return fmt.Errorf("%s founds the next epoch, and says: %w", present[0].address, err)
}

var errNotItsTurn = errors.New("this member will if that lasts")

// isItsTurn reports whether a member has left the founding to those before it for long enough. A founder makes two
// inquiries, each of which replays the config and can take seconds. A member that did not allow for that would fence
// the epoch that the first has just begun, and so again in every epoch.
func isItsTurn(before int, waited, inquiry time.Duration) bool {
	return waited >= time.Duration(before)*max(turnWait, turnInquiries*inquiry)
}

// found begins a new epoch with the members that are present, who are a majority and are all waiting.
func (m *member) found(present, absent []answer[status]) error {
	best := slices.MaxFunc(present, func(a, b answer[status]) int { return a.value.Rank.compare(b.value.Rank) })
	if i := slices.IndexFunc(present, func(p answer[status]) bool { return p.value.Cluster.Differs(best.value.Cluster) }); i >= 0 {
		return fmt.Errorf("the directories of %s and %s belong to different clusters: stop the member that has the wrong one", best.address, present[i].address)
	}
	h := m.archive.contents().history
	if best.address != m.Self {
		var err error
		if h, err = fetchCommand().call(m.net, best.address, best.value.Waiting); err != nil {
			return err
		}
	}
	q := &inquiry{
		net: m.net, members: m.Members, witnesses: m.Witnesses, archived: h.Members,
		present: present, absent: absent, moved: movedServers(present),
	}
	began := time.Now()
	h, c, err := q.confirm(h)
	if err != nil {
		return err
	}
	own := slices.IndexFunc(present, func(p answer[status]) bool { return p.address == m.Self })
	if own < 0 {
		return errHangs
	}
	if !isItsTurn(own, time.Since(m.unable), time.Since(began)) {
		return errNotItsTurn
	}
	next := max(h.Epoch, epoch(q.noted.LastEpoch())+1)
	var lost []string
	for _, p := range present {
		next = max(next, p.value.Promised+1)
		lost = append(lost, p.value.Lost...)
	}
	if q.copied || len(lost) > 0 {
		next = max(next, firstEpochAt(h.version()))
	}
	if h.Epoch, err = q.fence(h, c, next); err != nil {
		return err
	}
	h.Members = m.Members
	if q.copied {
		m.Log.Warn("the members had lost config, and have copied it from a server")
	}
	m.Log.Info("founding an epoch", "epoch", h.Epoch, "had", best.value.Rank.Version, "config", h.version(), "members", len(present))

	// An absent member gets an identity that never runs, and replaces it when it joins.
	// The members start in turn, because an etcd that is starting makes the others' starts wait for it.
	t := admission{Founding: true, Token: rand.Text(), Peers: m.Members, Origin: h.version(), History: h, Lost: lost}
	t.Sealed, t.Unused = true, retiredBy(present, m.retired)
	if err := m.enter(present[own].value.Waiting, t); err != nil {
		return err
	}
	if named := c.Controls.Members; len(named) > 0 && !slices.Equal(named, m.Members) {
		m.mu.Lock()
		s := m.session
		m.mu.Unlock()
		s.tasks.Go(func() { m.announceList(s, c) })
	}
	for _, p := range slices.Concat(present[:own], present[own+1:]) {
		if _, err := foundCommand().call(m.net, p.address, founding{p.value.Waiting, t}); err != nil {
			m.Log.Warn("a member did not enter the new epoch", "member", p.address, "error", err)
		}
	}
	return nil
}

// describe names the first few addresses that failed to answer, and why.
func describe[T any](failed []answer[T]) string {
	const shown = 5
	var parts []string
	for _, a := range failed[:min(shown, len(failed))] {
		cause := a.err
		for errors.Unwrap(cause) != nil {
			cause = errors.Unwrap(cause)
		}
		parts = append(parts, fmt.Sprintf("%s (%v)", a.address, cause))
	}
	if len(failed) > shown {
		parts = append(parts, fmt.Sprintf("and %d more", len(failed)-shown))
	}
	return strings.Join(parts, ", ")
}
