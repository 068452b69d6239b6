package sim

import (
	"errors"
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/server/upload"
)

// reserveLongAgo returns a write of "k" whose reservation is two seconds old.
func (s slowWriter) reserveLongAgo(once bool) object.Write {
	var r coord.Reservation
	s.do(s.t, s.n, saveK("first", nil))
	s.do(s.t, s.n, func(c *session) (err error) {
		r, err = c.Reserve("b", "k")
		return err
	})
	s.Run(2 * time.Second)
	if once {
		return object.Write{Since: &r}
	}
	return object.Write{Reserved: &r}
}

func outlasting(w object.Write) func(*session) error {
	return func(c *session) error { return writeK(w)(c.Outlasting()) }
}

func TestALongReservedCopyIsDatedAtItsEnd(t *testing.T) {
	for _, once := range []bool{false, true} {
		for _, s := range []slowWriter{newSlowWriter(t), newVersionScene(t).slowWriter} {
			w := s.reserveLongAgo(once)
			missedAt := s.n.coord.Records.Now()
			s.do(t, s.n, outlasting(w))
			date := s.metaOfK().Modified
			if early := missedAt.Sub(time.Unix(0, date)); early > 0 {
				t.Errorf("the copy is dated %v before a read could see it", early)
			}
			if !once {
				s.do(t, s.nonOwners()[1], outlasting(w))
				s.do(t, s.nonOwners()[1], writeK(w))
			}
			if s.metaOfK().Modified != date {
				t.Error("another attempt has taken effect too")
			}
		}
	}
}

func TestALongReservedCopyUndoesNoLaterSave(t *testing.T) {
	for _, s := range []slowWriter{newSlowWriter(t), newVersionScene(t).slowWriter} {
		w := s.reserveLongAgo(false)
		s.do(t, s.nonOwners()[1], saveK("later", nil))
		err := s.try(s.n, outlasting(w))
		if got := s.metaOfK().ETag; got != "later" || err != nil && !errors.Is(err, coord.ErrReservationExpired) {
			t.Errorf("the copy ends with %v, and a read finds %q", err, got)
		}
	}
}

func TestEveryAttemptAtAnAbortSucceedsAndNoOtherCall(t *testing.T) {
	s := newLateScene(t)
	abort := func(call string) error {
		return s.try(s.late, func(c *session) error { return s.abortIt(c.For(access.Caller{Call: call})) })
	}
	succeeds(t, abort("one"))
	s.wait(100 * ms) // for its parts to be tidied
	succeeds(t, abort("one"))
	for _, call := range []string{"another", ""} {
		if err := abort(call); !errors.Is(err, upload.ErrNoSuchUpload) {
			t.Errorf("the call %q got %v", call, err)
		}
	}
}

func TestALookAndAReservationRankKeysByTheirLastSave(t *testing.T) {
	s := newSlowWriter(t)
	rank := func() (both [2]uint64) {
		s.do(t, s.n, func(c *session) error {
			place, err := c.Service.TakePlace(access.Caller{}, "b", "k", coord.PassRivals)
			r, reserveErr := c.Reserve("b", "k")
			both = [2]uint64{coord.SavedLately(&r, nil), coord.SavedLately(nil, place)}
			return errors.Join(err, reserveErr)
		})
		return both
	}
	last := rank()
	for range 2 {
		s.Run(time.Second)
		s.do(t, s.n, saveK("save", nil))
		now := rank()
		if now[0] != now[1] || now[0] <= last[0] {
			t.Errorf("a save has taken the ranks from %v to %v", last, now)
		}
		last = now
	}
}

func TestARestoredKeyMayHaveHadAFileAtAnyTime(t *testing.T) {
	for _, restores := range []bool{false, true} {
		s := newVersionScene(t)
		s.do(t, s.n, func(c *session) error {
			_, err := c.Records.Put(coord.Named("b", "k"), coord.Write{Value: record.Record{Live: true}, Restores: restores})
			return err
		})
		s.save("later")
		s.do(t, s.n, func(c *session) error {
			head, err := c.Records.Get(coord.Named("b", "k"), false)
			if born := head.Record.Tenure().Born; (born == 1) != restores {
				t.Errorf("the key has had versions since %d", born)
			}
			return err
		})
	}
}
