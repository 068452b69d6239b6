package sim

import (
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

func TestTwoAttemptsAtAPartStoreItOnce(t *testing.T) {
	s := newLateScene(t)
	reserved, ended := s.reserve(s.u.PartName(record.Part{Number: 99}), false), 0
	for range 2 {
		s.on(s.late, func(c *session) {
			if err := sendPartOf(s.u, "text", reserved)(c); err != nil {
				t.Error(err)
			}
			ended++
		})
	}
	s.until("both attempts", func() bool { return ended == 2 })
	stored := 0
	s.do(t, s.late, func(c *session) error {
		count := func(coord.Listed) bool { stored++; return true }
		return c.Records.Each(coord.Named(filesBucket, s.u.Name()), s.u.NumberPrefix(99), "", object.PartsPage, count)
	})
	if stored != 1 {
		t.Errorf("the part is stored %d times", stored)
	}
}

func TestAReservedPartThatIsSentAgainDoesNotWaitForItsLastSending(t *testing.T) {
	s := newLateScene(t)
	var took [2]time.Duration
	for i := range took {
		reserved := s.reservePart()
		s.do(t, s.late, func(c *session) error {
			defer func(began time.Duration) { took[i] = s.Elapsed() - began }(s.Elapsed())
			return sendPartOf(s.u, fmt.Sprint("sending ", i), reserved)(c)
		})
	}
	if took[1] > took[0]+100*ms {
		t.Errorf("the sendings took %v", took)
	}
}
