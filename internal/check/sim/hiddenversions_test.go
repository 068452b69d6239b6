package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
)

func (s *versionScene) setMode(mode record.Versioning) {
	s.do(s.t, s.other, func(c *session) error { return c.SetVersioning(access.Caller{}, "b", mode) })
}

func TestABucketWithOnlyMarkersOnTopIsNotEmpty(t *testing.T) {
	for _, mode := range []record.Versioning{record.Enabled, record.Suspended} {
		s := newVersionScene(t)
		file, marker := s.save("1")[0], record.VersionRef{}
		s.setMode(mode)
		s.do(t, s.n, saving("k", "", -1, &marker))
		deleting := func(c *session) error { return c.Service.DeleteBucket(access.Caller{}, "b") }
		for _, v := range []record.VersionRef{file, marker} {
			if err := s.try(s.n, deleting); !errors.Is(err, coord.ErrBucketNotEmpty) {
				t.Fatalf("%v: DeleteBucket ends with %v while it holds %v", mode, err, v)
			}
			s.do(t, s.n, removing(v))
		}
		s.do(t, s.n, deleting)
	}
}

// The rows below the gap have gone since the rule chose it, so its read shows none.
func TestARuleRemovesNoMarkerOverVersionsThatItHasSkipped(t *testing.T) {
	s := newVersionScene(t)
	oldest := s.save("1", "2")[0]
	s.do(t, s.n, saving("k", "", -1, nil))
	s.do(t, s.n, removing(oldest))
	s.do(t, s.n, func(c *session) error {
		var seen []*record.Record
		see := func(r *record.Record) bool { seen = append(seen, r); return true }
		if err := c.ReadHistory(s.key(), record.Gap{Until: oldest.ID}, see); err != nil {
			return err
		}
		if c.RemoveExpired(access.Caller{}, s.key(), seen[0], seen) == nil {
			return fmt.Errorf("the rule has removed the %d versions that it saw", len(seen))
		}
		return nil
	})
	s.expect("- 2")
}

// hideVersionsUnder takes a marker for a lone one, as a rule of 0.5.0 could.
func (s *versionScene) hideVersionsUnder(marker record.VersionRef) {
	s.do(s.t, s.n, func(c *session) error {
		noHeir := coord.Write{Removal: &coord.Removal{IDs: []record.Ballot{marker.ID}}, If: ifAnything}
		_, err := c.Records.Put(coord.ByID(s.key()), noHeir)
		return err
	})
	s.expect("")
}

// The owner in charge has yet to search for them.
func TestABucketWithOnlyHiddenVersionsIsNotEmpty(t *testing.T) {
	for _, mode := range []record.Versioning{record.Enabled, record.Suspended} {
		s, marker := newVersionScene(t), record.VersionRef{}
		s.save("1")
		s.do(t, s.n, saving("k", "", -1, &marker))
		s.setMode(mode)
		s.Run(aWhile)
		s.hideVersionsUnder(marker)
		if err := s.try(s.n, deleteB); !errors.Is(err, coord.ErrBucketNotEmpty) {
			t.Fatalf("%v: DeleteBucket ends with %v while it holds a version that nobody has removed", mode, err)
		}
		s.expect("- 1")
	}
}

// The row is there until an owner finishes the head.
func TestARowThatIsAboutToBeBuriedKeepsNoBucket(t *testing.T) {
	s := newVersionScene(t)
	made := s.save("1", "2")
	s.do(t, s.n, removing(made[1]))
	s.do(t, s.n, func(c *session) error {
		unfinished := coord.Write{Removal: &coord.Removal{IDs: []record.Ballot{made[0].ID}}, If: ifAnything}
		if _, err := c.Records.Put(coord.ByID(s.key()), unfinished); err != nil {
			return err
		}
		return deleteB(c)
	})
}

func TestVersionsUnderNoHeadComeBack(t *testing.T) {
	for _, mode := range []record.Versioning{record.Enabled, record.Suspended} {
		s, marker := newUnversionedScene(t), record.VersionRef{}
		s.save("null")
		s.enable()
		s.save("1")
		s.do(t, s.n, saving("k", "", -1, &marker))
		s.setMode(mode)
		s.Run(aWhile)
		s.hideVersionsUnder(marker)
		inCharge := s.node(s.config.InCharge(s.key()))
		s.kill(inCharge)
		s.boot(inCharge)
		s.Run(4 * aWhile)
		s.expect("- 1 null")
	}
}

// The search for rows is slow where it must walk the tombstones of many versions. Here it is held up instead.
func TestASlowSearchForHiddenVersionsRefusesNoDeleteBucket(t *testing.T) {
	deleteAfter := func(search time.Duration) error {
		s := newVersionScene(t)
		s.do(t, s.other, func(c *session) error { _, err := sendK(c); return err })
		s.Run(aWhile)
		s.block(func(p *world.Packet) bool {
			return search > 0 && p.Request.List != nil && p.Request.List.Prefix == record.RowsPrefix("")
		})
		caller := s.arrive(s.n, nil)
		end := s.begin(func(c *session) error { return deleteB(c.For(caller)) })
		s.Run(search)
		return end()
	}
	succeeds(t, deleteAfter(0))
	known.Bug(t, only(t, coord.ErrLate, deleteAfter(400*ms)))
}
