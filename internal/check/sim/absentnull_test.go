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

// saveLandsAfter holds the first save of a key up in a suspended bucket, and deletes that key 2 s later.
// It returns an error if the file appears.
func saveLandsAfter(t *testing.T, deletions ...func(*session) error) error {
	s := newUnversionedScene(t)
	s.setMode(record.Suspended)
	s.block(queries().from(s.n))
	caller := s.arrive(s.n, nil)
	end := s.begin(func(c *session) error { return saveK("abandoned", nil)(c.For(caller)) })
	s.Run(2 * time.Second)
	for _, deletion := range deletions {
		s.do(t, s.other, deletion)
	}
	_ = only(t, coord.ErrLate, end())
	if only(t, object.ErrNoSuchKey, s.try(s.other, reading(record.VersionRef{}))) == nil {
		return errors.New("the abandoned save has landed after a later delete")
	}
	return nil
}

func TestAnAbandonedSaveLandsAfterNoRemovalOfTheNullVersion(t *testing.T) {
	plain, ofNull := saving("k", "", -1, nil), removing(record.VersionRef{Null: true})
	succeeds(t, saveLandsAfter(t, plain))
	succeeds(t, saveLandsAfter(t, plain, ofNull))
	succeeds(t, saveLandsAfter(t, ofNull))
	succeeds(t, saveLandsAfter(t, func(c *session) error {
		r, err := c.Reserve("b", "k")
		if err == nil {
			_, err = c.RemoveVersion(access.Caller{}, object.Removal{Bucket: "b", Key: "k", Version: record.VersionRef{Null: true}, Reserved: &r})
		}
		return err
	}))
}

func TestARemovalThatFindsNoNullVersionChangesNoOther(t *testing.T) {
	for _, mode := range []record.Versioning{record.Enabled, record.Suspended} {
		s := newVersionScene(t)
		s.save("1", "2")
		s.setMode(mode)
		s.do(t, s.n, removing(record.VersionRef{Null: true}))
		s.expect("2 1")
	}
}
