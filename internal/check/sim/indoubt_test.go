package sim

import (
	"errors"
	"testing"
	"time"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

const usualGrace = 5 * time.Minute

// withOldReservation runs a test under each kind of versioning, with a write of "k" whose reservation has outlasted half of grace.
func withOldReservation(t *testing.T, test func(*testing.T, slowWriter, object.Write)) {
	for name, settings := range map[string][]record.Versioning{
		"unversioned": nil, "enabled": {record.Enabled}, "suspended": {record.Enabled, record.Suspended},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSlowWriterWithGrace(t, usualGrace)
			for _, v := range settings {
				s.do(t, s.n, func(c *session) error { return c.SetVersioning(access.Caller{}, "b", v) })
			}
			s.Run(aWhile)
			w := s.reserveLongAgo(false)
			s.Run(usualGrace / 2)
			test(t, s, w)
		})
	}
}

func afterDoubt(w object.Write) func(*session) error {
	return func(c *session) error { return writeK(w)(c.InDoubt()) }
}

func TestAWriteInDoubtKeepsItsReservationWhileTheOwnersTakeIt(t *testing.T) {
	withOldReservation(t, func(t *testing.T, s slowWriter, w object.Write) {
		s.commandAndRun(t, aWhile, func(c *admin.Client) error {
			_, err := c.Move(api.Move{Bucket: "b", Replace: config.Copies, In: time.Second})
			return err
		})
		if err := s.try(s.n, writeK(w)); !errors.Is(err, coord.ErrReservationExpired) {
			t.Fatalf("a write that can start afresh ends with %v", err)
		}
		if err := s.try(s.n, afterDoubt(w)); err != nil || s.metaOfK().ETag == "first" {
			t.Errorf("a write in doubt ends with %v, and a read finds %q", err, s.metaOfK().ETag)
		}
	})
}

func TestAWriteInDoubtThatTheOwnersRefuseSucceedsOnlyIfItHasLanded(t *testing.T) {
	for landed, want := range map[bool]error{true: nil, false: coord.ErrReservationExpired} {
		withOldReservation(t, func(t *testing.T, s slowWriter, w object.Write) {
			if landed {
				s.do(t, s.n, writeK(w))
			}
			before := s.metaOfK().Modified
			s.moveTwice()
			if err := s.try(s.n, afterDoubt(w)); !errors.Is(err, want) || s.metaOfK().Modified != before {
				t.Errorf("the second attempt ends with %v, want %v and no change", err, want)
			}
		})
	}
}

func TestAWriteInDoubtUndoesNoForgottenDelete(t *testing.T) {
	withOldReservation(t, func(t *testing.T, s slowWriter, w object.Write) {
		s.do(t, s.n, writeK(w))
		s.do(t, s.n, putOf("b", "k", -1))
		s.moveTwice()
		err := s.try(s.n, afterDoubt(w))
		if s.metaOfK().Modified != 0 || err != nil && !errors.Is(err, coord.ErrReservationExpired) {
			t.Errorf("the second attempt ends with %v, and a read finds %+v", err, s.metaOfK())
		}
	})
}
