package sim

import (
	"testing"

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
