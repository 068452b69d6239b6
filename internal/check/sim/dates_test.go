package sim

import (
	"testing"
	"time"
)

// startOfASecond waits until a second has just begun.
func (s *script) startOfASecond() {
	s.wait(time.Second + 50*ms - time.Duration(s.Now().Nanosecond()))
}

func TestAFileSaysWhetherItsSecondIsShared(t *testing.T) {
	for name, c := range map[string]struct {
		writes func(s *script)
		want   bool
	}{
		"alone":          {func(s *script) { s.put() }, false},
		"a second later": {func(s *script) { s.put(); s.startOfASecond(); s.put() }, false},
		"at once":        {func(s *script) { s.put(); s.put() }, true},
		"after a delete": {func(s *script) { s.put(); s.remove(); s.put() }, true},
		"conditional": {func(s *script) {
			s.key.lastSeen = s.put().Value
			s.awaitOK("a conditional put", s.beginPut(s.outsider(), true))
		}, true},
		"after a future date": {func(s *script) {
			s.withClocksAhead(func() { s.put() })
			s.put()
			s.startOfASecond()
			s.put()
		}, true},
		"beside a write that has yet to commit": {func(s *script) {
			slow := s.outsider()
			s.block(commits().from(slow))
			first := s.beginPut(slow, false)
			s.until("sending the record", func() bool { return len(first.origins) > 0 })
			s.put()
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.keepInline()
			a, _, _ := s.owners()
			s.startOfASecond()
			c.writes(s)
			s.wait(100 * ms)
			if got := s.shows(a).Meta.SharedSecond; got != c.want {
				t.Errorf("got %v", got)
			}
		})
	}
}
