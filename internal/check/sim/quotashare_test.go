package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
)

// lastRoom is what fullAfterRestarts leaves of its quota.
const lastRoom = 1000

// fullAfterRestarts returns a bucket whose stored shares come to 2.5% of its quota. No floor has risen past them.
func fullAfterRestarts(t *testing.T, splits int) (s *sim, writer *node) {
	const limit, lives = 1_000_000, 20
	s = splitWithQuota(t, splits, 0, limit)
	s.do(t, s.nodes[0], putOf("b", "large", limit-lastRoom-1))
	first := s.config.RouteOf(record.Key{Bucket: 1}).Last().Owners
	writer = s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return !first.Has(n.id) })]
	for range lives {
		s.kill(writer)
		s.boot(writer)
		s.awaitOrFail(t, "the boot", writer.serving)
		s.do(t, writer, putOf("b", "autosave", 1))
	}
	return s, writer
}

func TestRestartsLockNoPartOfAQuota(t *testing.T) {
	for splits := range 2 {
		s, writer := fullAfterRestarts(t, splits)
		s.do(t, writer, putOf("b", "last", lastRoom))
		if s.putNew(t, writer, "more", 1) != 0 {
			t.Error("a full bucket took a file")
		}
	}
}

func TestAPlannedMoveLocksNoPartOfAQuota(t *testing.T) {
	s, writer := fullAfterRestarts(t, 0)
	s.commandAndRun(t, 0, func(c *admin.Client) error {
		_, err := c.Move(api.Move{Bucket: "b", Replace: 1, In: 3 * time.Minute})
		return err
	})
	s.do(t, writer, putOf("b", "last", lastRoom))
}

// The dead owner may be the only one to have the last writes of the earlier processes.
func TestRestartsLockNoPartOfAQuotaBesideADeadOwner(t *testing.T) {
	s, writer := fullAfterRestarts(t, 0)
	s.kill(s.node(s.config.Route(1).Last().Owners[0]))
	s.Run(40 * time.Second)
	known.Bug(t, s.try(writer, putOf("b", "last", lastRoom)))
}

// The owner answers its own count first, and has none of the deletes.
func TestAnOwnerThatTakesNoCommitHoldsUpNoWriteUnderAQuota(t *testing.T) {
	s := splitWithQuota(t, 0, 10, 0)
	s.doWithoutStandIns(t)
	owners := s.config.Route(1).Last().Owners
	stuck, other := s.node(owners[0]), s.node(owners[1])
	s.putNew(t, other, "old", 10)
	s.Run(15 * time.Second)
	s.slowDown(stuck, 50*time.Second)
	for i := range 5 {
		s.do(t, other, putOf("b", fmt.Sprint("old", i), -1))
	}
	began := s.Elapsed()
	if stored := s.putNew(t, stuck, "new", 7); stored != 5 {
		t.Errorf("room for 5 files took %d", stored)
	}
	if took := s.Elapsed() - began; took > 2*time.Second {
		t.Errorf("7 writes took %v", took)
	}
}
