package control

import (
	"testing"
	"time"

	"baton.example/baton/internal/control/routes"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/wire"
)

// Of four servers in three zones, s2 has a zone to itself.
func TestANewBucketSparesAStoppedServerAndThenSpansTheZones(t *testing.T) {
	withFleet(t, 4, 2, func(f *fleet) {
		_, err := f.redeploy(f.Context(), func(t api.Turn) error {
			if t.ID != 2 {
				return f.restart(t)
			}
			f.stop(t.ID)
			f.change(wire.BucketChange{Name: "new"})
			time.Sleep(10 * time.Second)
			f.startAgain(t.ID)
			return nil
		})
		equal(f.cluster, "the redeploy's error", err, nil)
		f.complete()
		cfg := f.config()
		owners := routes.OfBucket(cfg, cfg.BucketNamed("new"))[0].Last().Owners
		if !owners.Has(2) || !owners.Has(3) {
			f.Errorf("the new bucket's owners are %v, which leaves a zone out", owners)
		}
	})
}
