package sim

import (
	"errors"
	"strings"
	"testing"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

func ifItIs(etag string) func(*record.Record) error {
	return func(present *record.Record) error {
		if present.Meta.ETag != etag {
			return object.ErrPrecondition
		}
		return nil
	}
}

func TestARemovalOfNullLosesToTheSaveThatReplacesIt(t *testing.T) {
	for _, saves := range []string{"new", "next new"} {
		s := newVersionScene(t)
		s.setMode(record.Suspended)
		s.save("old")
		s.block(func(p *world.Packet) bool { return queries().from(s.n)(p) && p.Request.Query.Intent != wire.Look })
		end := s.begin(func(c *session) error {
			null := object.Removal{Bucket: "b", Key: "k", Version: record.VersionRef{Null: true}, If: ifItIs("old")}
			_, err := c.RemoveVersion(access.Caller{}, null)
			return err
		})
		s.save(strings.Fields(saves)...)
		if err := end(); !errors.Is(err, object.ErrPrecondition) {
			t.Errorf("after the saves %q, the removal ends with %v", saves, err)
		}
		s.expect("new")
	}
}

func TestARetryFindsItsCallThoughOldVersionsArePruned(t *testing.T) {
	for _, later := range []string{"", "later"} {
		s := newVersionScene(t)
		old := s.save(strings.Fields("0 1 2 3 4 5 6 7 8 9")...)
		var made, again record.VersionRef
		s.do(t, s.n, writeK(object.Write{If: ifItIs("9"), Call: coord.Call{Name: "call", First: true}, Made: &made}))
		s.save(strings.Fields(later)...)
		for _, v := range old {
			s.do(t, s.other, removing(v))
		}
		err := s.try(s.n, writeK(object.Write{If: ifItIs("9"), Call: coord.Call{Name: "call"}, Made: &again}))
		if err != nil || again != made {
			t.Errorf("after the saves %q, the retry ends with %v and names %v, want %v", later, err, again, made)
		}
	}
}
