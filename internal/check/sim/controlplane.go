package sim

import (
	"fmt"
	"time"

	"baton.example/baton/internal/check/memledger"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/control"
	"baton.example/baton/internal/proto/config"
)

// election is the longest that the ledger takes to name a new leader.
const election = 1500 * ms

// member is one machine of the control plane.
type member struct {
	name    string
	skew    time.Duration
	process *world.Process
}

func (s *sim) memberNames() (names []string) {
	for _, m := range s.members {
		names = append(names, m.name)
	}
	return names
}

func (s *sim) startControlPlane() {
	s.ledger = memledger.New(s.World, "c1")
	s.ledger.Appended = s.appended
	for i := range s.controls {
		s.members = append(s.members, &member{name: fmt.Sprint("c", i+1), skew: s.Between(0, s.skew) - s.skew/2})
		s.startMember(s.members[i])
	}
}

func (s *sim) startMember(m *member) {
	if m.process != nil && !m.process.Dead() {
		return
	}
	s.Logf("%s starts", m.name)
	m.process = s.NewProcess(m.name)
	m.process.Skew = m.skew
	s.net.Listen(m.process, control.Start(control.Options{
		Runtime: m.process, Ledger: s.ledger.Member(m.process), Log: s.logger(m.name),
		Settings: s.settings, Overrides: s.overrides, CompactEvery: s.compactEvery,
	}).Handle)
}

// controller returns the member that was elected last.
func (s *sim) controller() *member {
	for _, m := range s.members {
		if m.name == s.ledger.Leaders[0] {
			return m
		}
	}
	panic("the leader is not a member")
}

// killMember returns what starts it again.
func (s *sim) killMember(m *member) (mend func()) {
	s.Logf("%s is killed", m.name)
	m.process.Kill()
	s.After(s.Between(election/3, election), func() {
		if s.controller().process.Dead() {
			s.elect(false)
		}
	})
	return s.mend(func() { s.startMember(m) })
}

// elect makes a live member the leader, if there is one. With rival, the old leader does not hear of it.
func (s *sim) elect(rival bool) {
	for _, i := range s.Perm(len(s.members)) {
		if m := s.members[i]; !m.process.Dead() {
			old := s.controller()
			s.ledger.Leaders = []string{m.name}
			if rival && m != old {
				s.ledger.Leaders = append(s.ledger.Leaders, old.name)
				s.reach(twoControllers)
			}
			s.Logf("leaders: %v", s.ledger.Leaders)
			return
		}
	}
}

// appended follows the ledger.
func (s *sim) appended(encoded []byte) {
	var d config.Delta
	next, changed, err := s.config.Apply(encoded)
	if err == nil {
		err = d.Decode(encoded)
	}
	if err != nil {
		s.Fail(fmt.Errorf("the ledger was given a bad change: %w", err))
		return
	}
	before := s.config
	s.config, s.configs[next.Version] = next, next
	s.traceConfig(&d, changed)
	s.countDelta(before, &d)
	for _, b := range d.Boots {
		s.registered(b)
	}
	s.reachIf(slotMoved, len(d.MoveSlots) > 0)
	s.followFaults(before, &d)
	s.followWideGroups(&d)
	for _, v := range d.Vouch {
		s.vouched(v)
	}
	for _, f := range d.Fix {
		s.fixed(before.Route(f.Route), f)
	}
	for _, p := range d.Complete {
		s.completed(before.Route(p.Route))
	}
	for _, p := range d.Plan {
		s.planned(p.Planned)
	}
	s.checkInvariants()
}
