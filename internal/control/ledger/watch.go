package ledger

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"baton.example/baton/internal/proto/format"
)

// leaderlessLimit is how long an epoch may lack a leader, with a majority of members up, before a member gives it up.
const leaderlessLimit = 3 * time.Second

// watchEpoch returns why the member should leave. Leaving is always safe, whereas a member that stays in an epoch
// without a quorum can keep the next one from being founded.
func (m *member) watchEpoch(s *session) error {
	for lastHealthy := time.Now(); sleep(s.ctx, pollEvery); {
		s.promote()
		established := s.current().anyReleased // before that, members that wait may yet enter
		present, absent := m.poll()
		s.commonFormat.Store(uint32(commonFormat(present, absent)))
		s.unused.Store(new(retiredBy(present, *s.unused.Load())))
		s.polled.Store(&present)
		moved := movedServers(present)
		s.moved.Store(&moved)
		if slices.ContainsFunc(present, func(p answer[status]) bool { return p.value.Promised > s.epoch }) {
			return errors.New("a later epoch has begun")
		}
		if slices.ContainsFunc(present, func(p answer[status]) bool { return p.value.Renews == s.epoch }) {
			return errStale
		}
		if m.archive.hangs() && len(present)-count(present, isWaiting) >= majority(m.Members) {
			s.end(errHangs)
			s.etcd.Server.HardStop() // now, since the service may wait for the disk before it stops
			return errHangs
		}
		gone := count(present, isWaiting) + count(absent, isStopped)
		if established && gone >= majority(m.Members) && len(present) >= majority(m.Members) {
			return errors.New("a majority of members have restarted or stopped")
		}
		// A learner calls no elections, so it would never forget a leader that has gone.
		led := s.etcd.Server.Lead() != 0 && len(present)-count(present, isWaiting) >= majority(m.Members)
		if led || len(present) < majority(m.Members) {
			lastHealthy = time.Now()
		} else if time.Since(lastHealthy) > leaderlessLimit {
			return errors.New("its quorum is lost")
		}
	}
	return nil
}

// commonFormat returns the newest level that all members speak, or 0 if one has not said.
func commonFormat(present, absent []answer[status]) format.Level {
	if len(absent) > 0 {
		return 0
	}
	common := format.Newest
	for _, p := range present {
		common = min(common, p.value.Formats.Newest)
	}
	return common
}

var errOtherMembers = errors.New("it runs with other --controls")

// poll asks every member, this one too, for its status, and notes who leads.
// A member with another list of members counts as absent.
func (m *member) poll() (present, absent []answer[status]) {
	for _, a := range askAll(m.Members, func(address string) (status, error) {
		if address == m.Self {
			return m.status(nil)
		}
		return statusCommand().call(m.net, address, nil)
	}) {
		if a.err == nil && !slices.Equal(a.value.Members, m.Members) {
			a.err = errOtherMembers
		}
		if a.err == nil {
			present = append(present, a)
		} else {
			absent = append(absent, a)
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.controller = ""
	for _, p := range present {
		if p.value.Leads && p.address != m.Self {
			m.controller = p.address
		}
	}
	return present, absent
}

func isWaiting(member answer[status]) bool { return member.value.Waiting != 0 }

// isStopped tells a process that is not running from one that is paused or cut off.
func isStopped(member answer[status]) bool { return errors.Is(member.err, syscall.ECONNREFUSED) }

func hasOtherMembers(member answer[status]) bool { return errors.Is(member.err, errOtherMembers) }

func count(members []answer[status], is func(answer[status]) bool) (n int) {
	for _, m := range members {
		if is(m) {
			n++
		}
	}
	return n
}
