package sim

import (
	"testing"
	"time"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
)

// withClocksAhead runs f while every coordinator takes the time to be an hour later.
func (s *script) withClocksAhead(f func()) {
	set := func(lead time.Duration) {
		for _, n := range s.nodes {
			if n.serving() {
				n.coord.Records.Now = func() time.Time { return s.Now().Add(lead) }
			}
		}
	}
	set(time.Hour)
	f()
	set(0)
}

// The abandoned write counts past a lone record that the later write does not see.
func TestAVersionThatReplacesAGuessIsAnnouncedToo(t *testing.T) {
	s := newScript(t)
	s.keepInline()
	a, _, c := s.owners()
	s.block(repairs())
	s.withClocksAhead(func() { s.putLone(a, false) })

	hung := s.outsider()
	s.block(queries().from(hung).to(c))
	wake := s.block(commits().from(hung))
	abandoned := s.beginPut(hung, false)
	s.until("sending the record", func() bool { return len(abandoned.origins) > 0 })
	abandoned.closed = s.clock()
	s.wait(ms)

	other := s.outsider()
	s.block(queries().from(other).to(a))
	later := s.beginPut(other, false)
	s.awaitOK("the later put", later)
	wake()
	s.awaitOK("the abandoned put", abandoned)
	if later.origins[0].Counter <= abandoned.origins[0].Counter {
		t.Fatalf("the abandoned put has won, or lost only by its id: %v against %v", abandoned.origins, later.origins)
	}
	if got := s.read(); got != later.Value {
		t.Fatalf("the abandoned put has won: a read finds %v", got)
	}
}

func TestAWriteCountsPastAnEarlierReservation(t *testing.T) {
	s := newScript(t)
	n := s.outsider()
	var reservation coord.Reservation
	s.withClocksAhead(func() {
		s.do(t, n, func(c *session) (err error) {
			reservation, err = c.Reserve(filesBucket, s.key.Name)
			return err
		})
	})
	reserved := s.newWrite(s.key, false, false)
	later := s.put()
	s.attempt(n, reserved, &reservation, func(v record.Ballot, err error) { s.answerWrite(reserved, v, err) })
	s.awaitOK("the reserved put", reserved)
	if got := s.read(); got != later.Value {
		t.Fatalf("the reserved put has won: a read finds %v", got)
	}
}

func TestAKeysDateNeverGoesBack(t *testing.T) {
	s := newScript(t)
	a, _, _ := s.owners()
	s.withClocksAhead(func() { s.put() })
	first := s.shows(a).Meta.Modified
	remove := s.newWrite(s.key, true, false)
	s.write(s.outsider(), remove, func(bool) {})
	s.awaitOK("a delete", remove)
	s.key.lastSeen = history.Absent
	s.awaitOK("a conditional put", s.beginPut(s.outsider(), true))
	s.wait(100 * ms)
	if second := s.shows(a).Meta.Modified; second <= first {
		t.Fatalf("the date went from %v to %v", time.Unix(0, first), time.Unix(0, second))
	}
}
