package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

// crowd announces so many writes of other keys that the owners' lists spill all earlier ones.
func (s slowWriter) crowd() {
	left := 600
	for i := range left {
		s.on(s.n, func(c *session) {
			if _, err := c.Reserve("b", fmt.Sprint("other", i)); err != nil {
				s.Fail(err)
			}
			left--
		})
	}
	s.awaitOrFail(s.t, "the announcements", func() bool { return left == 0 })
}

func (s slowWriter) reserveK() *coord.Reservation {
	var r coord.Reservation
	s.do(s.t, s.n, func(c *session) (err error) { r, err = c.Reserve("b", "k"); return err })
	return &r
}

func (s slowWriter) awaitNextSecond() {
	s.Run(s.Now().Truncate(time.Second).Add(time.Second + 100*ms).Sub(s.Now()))
}

func TestWritesOfOtherKeysShareNoFilesSecond(t *testing.T) {
	for name, prepare := range map[string]func(slowWriter) object.Write{
		"after its reservation": func(s slowWriter) object.Write {
			defer s.crowd()
			return object.Write{Reserved: s.reserveK()}
		},
		"before its reservation": func(s slowWriter) object.Write {
			s.crowd()
			return object.Write{Reserved: s.reserveK()}
		},
		"before a plain client's write": func(s slowWriter) object.Write {
			s.crowd()
			return object.Write{}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSlowWriter(t)
			s.awaitNextSecond()
			s.do(t, s.n, writeK(prepare(s)))
			if s.metaOfK().SharedSecond {
				t.Error("a file that was saved once would fail If-Unmodified-Since with its own date")
			}
		})
	}
}

// The rival may commit just after the write's last query, and be read before the write's own commit.
func TestASpilledRivalStillSharesAFilesSecond(t *testing.T) {
	for _, oldToken := range []bool{false, true} {
		s := newSlowWriter(t)
		third := s.node(s.config.Route(1).Last().Owners[0]) // so that the same two owners hear every announcement
		s.net.Meddle = func(p *world.Packet) { p.Reset = p.Reply == nil && queries().to(third)(p) }
		s.awaitNextSecond()
		s.reserveK()
		s.crowd()
		reserved := s.reserveK()
		if oldToken {
			reserved.Second = coord.UnknownSecond
		}
		s.awaitNextSecond()
		s.crowd()
		s.do(t, s.n, writeK(object.Write{Reserved: reserved}))
		if !s.metaOfK().SharedSecond {
			t.Errorf("with an old token %v, the file's date passes for its own", oldToken)
		}
	}
}

// The rival's clock is behind. Its second ballot is on its way as the file's is announced, and spills before either commits.
func TestARivalThatSpillsUnheardStillSharesAFilesSecond(t *testing.T) {
	s := newUnversionedScene(t)
	third := queries().to(s.c) // so that the same two owners hear every announcement
	s.block(third)
	s.awaitNextSecond()
	s.crowd()
	second := uint64(s.Now().Truncate(time.Second).UnixNano())
	s.block(third, func(p *world.Packet) bool {
		return queries().from(s.other)(p) && p.Request.Query.Ballot.Counter > second
	})
	var rival coord.Reservation
	s.on(s.other, func(c *session) {
		records := *c.Records
		records.Now = func() time.Time { return s.Now().Add(-time.Second) }
		rival, _ = records.Reserve("b", "k", "") // its write fails without it
	})
	s.Run(20 * ms)
	reserved := s.reserveK()
	s.block(third)
	s.Run(100 * ms)
	s.crowd()
	s.awaitNextSecond()
	s.crowd()
	s.block(third, commits().from(s.n))
	end := s.begin(writeK(object.Write{Reserved: reserved}))
	s.do(t, s.other, writeK(object.Write{Reserved: &rival}))
	seen := s.metaOfK()
	succeeds(t, end())
	var broken error
	if now := s.metaOfK(); now.Modified != seen.Modified && uint64(seen.Modified) > second && !now.SharedSecond {
		broken = errors.New("the file passes for the rival that a reader has seen")
	}
	known.Bug(t, broken)
}
