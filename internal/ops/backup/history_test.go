package backup

import (
	"net/http"
	"sync/atomic"
	"testing"

	"baton.example/baton/client/shared/extension"
)

func TestPruneStopsAtASnapshotThatSpansABreak(t *testing.T) {
	s := newSite(t)
	s.fill("a", 20)
	s.createShard("first", Shard{0, 2}, nil)
	s.cluster.salvages = "7"
	same(t, "the break", s.createShard("first", Shard{1, 2}, nil).Break, "the cluster has been salvaged")
	s.create("second")
	pruned, err := s.prune(Prune{})
	fails(t, err, "stopped at first")
	same(t, "kept", pruned.Kept, []string{"first", "second"})
}

func TestARunMarksTheHistoryAfterItsLastFile(t *testing.T) {
	s := newSite(t)
	s.fill("a", 1)
	var marked atomic.Bool
	s.createShard("first", Shard{}, func(r *http.Request) error {
		if marks := r.URL.Query().Has(extension.MarkParam); marks || isOfFile(r) {
			marked.Store(marks)
		}
		return nil
	})
	same(t, "marked", marked.Load(), true)
}

func TestEveryBreakThatAClusterNamesCounts(t *testing.T) {
	h := history{Point: "the same"}
	for _, kind := range []string{extension.BreakDoubted, extension.BreakLost} {
		if h.breakFrom(h, http.Header{extension.BreakHeader: {kind}}) == "" {
			t.Errorf("%s is no break", kind)
		}
	}
}
