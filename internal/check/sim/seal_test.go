package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

func (s *script) groupsOf(n *node) []*config.Group {
	return slices.DeleteFunc(slices.Collect(s.config.Groups()), func(g *config.Group) bool { return !g.HasMember(n.id) })
}

// closeGroupsOf orders a drain that is far off.
func (s *script) closeGroupsOf(n *node) {
	s.outside.Do(time.Minute, func() {
		if _, err := s.operator().Drain(api.Drain{Server: n.name, Order: api.Order{In: time.Hour}}); err != nil {
			s.Fail(err)
		}
	})
}

// No server hears that the groups of one of them have been closed, and then sealed, so a writer puts a blob in one.
func TestAGroupThatGetsABlobAsItIsSealedIsKept(t *testing.T) {
	s := newScript(t)
	writer := s.outsider()
	lift := s.block(func(p *world.Packet) bool { return p.Request.Watch != nil })
	s.onAnswer = func(p *world.Packet) { p.Reset = p.Reset || p.Request.Watch != nil }
	s.closeGroupsOf(writer)
	s.wait(2 * aWhile)
	put := s.beginPut(writer, false) // it prefers its own groups
	s.awaitOK("a put", put)
	s.wait(aWhile)
	s.onAnswer = nil
	lift()
	s.wait(2 * aWhile)
	s.mustRead(put)
	if left := s.groupsOf(writer); len(left) != 1 || !left[0].Sealed {
		t.Fatalf("the script needs the blob's group alone to be left, and there are %d", len(left))
	}

	s.put()
	s.until("deleting the group once its blob is dead", func() bool { return len(s.groupsOf(writer)) == 0 })
}

// A blob's copies are under way when their group is deleted.
func TestAWriterLeavesAGroupThatHasBeenDeleted(t *testing.T) {
	s := newScript(t)
	writer := s.outsider()
	var first record.GroupID
	s.block(func(p *world.Packet) bool {
		if put := p.Request.PutCopy; put != nil {
			first = cmp.Or(first, put.Blob.Group())
			return !s.config.GroupDeleted(first)
		}
		return false
	})
	put := s.beginPut(writer, false)
	s.until("sending a copy", func() bool { return first != 0 })
	s.closeGroupsOf(s.node(s.config.Group(first).Holders[0]))
	s.awaitOK("a put", put)
	s.mustRead(put)
}
