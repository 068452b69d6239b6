package sim

import (
	"errors"
	"testing"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

// The removal is held up before its first read, or before its round. Tags from before it came do not stop it.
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
			holdUp := func() (end func() error) {
				s.block(held.from(s.n))
				caller := s.arrive(s.n, nil)
				defer s.Run(2 * coord.Prompt)
				return s.begin(func(c *session) error { return test.remove(c, caller, v) })
			}
			end := holdUp()
			s.do(t, s.other, tagging(v, "keep=yes"))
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
