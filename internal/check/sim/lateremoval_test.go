package sim

import (
	"errors"
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

// The removal is held up before its first read, or before its round. Tags from before it came do not stop it.
// The date of the later tags is from before the removal.
func TestAnAbandonedRemovalDestroysNoLaterTags(t *testing.T) {
	one := func(c *session, caller access.Caller, v record.VersionRef) error {
		_, err := c.RemoveVersion(caller, object.Removal{Bucket: "b", Key: "k", Version: v})
		return err
	}
	many := func(c *session, caller access.Caller, v record.VersionRef) error {
		_, err := c.RemoveNoncurrent(caller, object.Removals{Bucket: "b", Key: "k", IDs: []record.Ballot{v.ID}})
		return err
	}
	for _, test := range []struct {
		remove  func(*session, access.Caller, record.VersionRef) error
		version int
	}{{one, 0}, {one, 1}, {many, 0}} {
		for _, held := range []requests{queries(), roundsBeginning()} {
			s := newVersionScene(t)
			v := s.save("file", "file")[test.version]
			s.Run(time.Minute)
			holdUp := func() (end func() error) {
				s.block(held.from(s.n))
				caller := s.arrive(s.n, nil)
				defer s.Run(2 * coord.Prompt)
				return s.begin(func(c *session) error { return test.remove(c, caller, v) })
			}
			end := holdUp()
			s.do(t, s.other, func(c *session) error {
				c.Records.Now = func() time.Time { return s.Now().Add(-time.Minute) } // as if the clocks then jumped ahead
				return tagging(v, "keep=yes")(c)
			})
			if err := end(); !errors.Is(err, coord.ErrLate) {
				t.Fatalf("the removal has overlooked later tags, and ends with %v", err)
			}
			s.expectTags(v, "file", "keep=yes")
			s.Run(coord.Prompt)
			succeeds(t, holdUp()())
			s.expect("file")
		}
	}
}

// As in a DeleteObjects, whose own removals change the key while it turns late.
func TestALateRemovalThatHasLookedInTimeTakesOldTags(t *testing.T) {
	s := newVersionScene(t)
	v := s.save("1", "2", "3")
	s.do(t, s.other, tagging(v[0], "old=tags"))
	caller, removal := s.arrive(s.n, nil), object.Removal{Bucket: "b", Key: "k", Version: v[0]}
	s.do(t, s.n, func(c *session) (err error) {
		removal.Place, err = c.Service.TakePlace(caller, "b", "k", coord.PassRivals)
		return err
	})
	s.Run(2 * coord.Prompt)
	s.do(t, s.other, removing(v[1]))
	s.do(t, s.n, func(c *session) error { _, err := c.RemoveVersion(caller, removal); return err })
	s.expect("3")
}

func TestAReservedRemovalDestroysOnlyTagsFromBeforeItsReservation(t *testing.T) {
	s := newVersionScene(t)
	removal := object.Removal{Bucket: "b", Key: "k", Version: s.save("1", "2")[0], Reserved: new(coord.Reservation)}
	reserve := func(c *session) (err error) { *removal.Reserved, err = c.Reserve("b", "k"); return err }
	remove := func(c *session) error { _, err := c.RemoveVersion(access.Caller{}, removal); return err }
	s.do(t, s.n, reserve)
	s.do(t, s.other, tagging(removal.Version, "keep=yes"))
	if err := s.try(s.n, remove); !errors.Is(err, coord.ErrReservationExpired) {
		t.Fatalf("the removal has overlooked later tags, and ends with %v", err)
	}
	s.do(t, s.n, reserve)
	late := access.Caller{Dated: true, Waited: func() time.Duration { return time.Minute }}
	if err := s.try(s.n, func(c *session) error { _, err := c.RemoveVersion(late, removal); return err }); !errors.Is(err, coord.ErrLate) {
		t.Fatalf("the removal has overlooked its date, and ends with %v", err)
	}
	s.do(t, s.n, remove)
	s.expect("2")
}

// Some saves follow the reservation, and then an attempt comes. A conditional save has seen the file, so the removal has not come before it.
func TestAReservedRemovalOfNullComesBeforeNoSaveThatSawIt(t *testing.T) {
	for name, test := range map[string]struct {
		removed   bool // by an earlier attempt
		condition func(*record.Record) error
		saves     int
		want      error
		noAttempt bool
	}{
		"a conditional save":           {condition: ifAnything, saves: 1, want: coord.ErrReservationExpired, noAttempt: true},
		"a plain save":                 {saves: 1},
		"one after an earlier attempt": {removed: true, condition: ifAbsent, saves: 1},
		"more than a lineage holds":    {removed: true, condition: ifAnything, saves: 20, want: coord.ErrReservationExpired},
	} {
		s := newVersionScene(t)
		s.setMode(record.Suspended)
		s.save("first")
		removal := object.Removal{Bucket: "b", Key: "k", Version: record.VersionRef{Null: true}, Reserved: new(coord.Reservation)}
		attempt := func(c *session) error { _, err := c.RemoveVersion(access.Caller{}, removal); return err }
		s.do(t, s.n, func(c *session) (err error) { *removal.Reserved, err = c.Reserve("b", "k"); return err })
		if test.removed {
			s.do(t, s.n, attempt)
		}
		for range test.saves {
			s.do(t, s.other, saveK("later", test.condition))
		}
		if err := s.try(s.n, attempt); !errors.Is(err, test.want) || errors.Is(err, coord.ErrNoAttempt) != test.noAttempt {
			t.Errorf("after %s, the removal ends with %v", name, err)
		}
		s.expect("later")
	}
}
