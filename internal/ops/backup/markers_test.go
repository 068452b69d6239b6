package backup

import (
	"fmt"
	"testing"
	"time"
)

func TestASnapshotBehindManyDeleteMarkersIsKept(t *testing.T) {
	s := newSite(t)
	s.fill("a", 3)
	s.create("base")
	s.create("latest")
	_, err := s.prune(Prune{})
	must(t, err)
	for i := range 2100 {
		run := fmt.Sprintf("daily%04d", i)
		s.store.save("vault/"+removedFolder+run, "")
		s.store.markers = append(s.store.markers, runsFolder+run, snapshotsFolder+run, endsFolder+run+"/0")
	}
	pruned, err := s.prune(Prune{Keep: time.Hour})
	must(t, err)
	same(t, "kept", pruned.Kept, []string{"latest"})
	same(t, "the snapshot", s.contents("latest"), s.cluster.files())
}
