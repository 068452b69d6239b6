package control

import (
	"fmt"
	"testing"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/wire"
)

// Of four servers, only two are then up.
func TestBucketsAreMadeWithOneFaultBesideAServerThatARedeployHasStopped(t *testing.T) {
	withFleet(t, 4, 8, func(f *fleet) {
		must(f.redeploy(f.Context(), func(t api.Turn) error {
			f.stop(t.ID)
			if t.ID == 2 {
				f.kill(3)
				for i := range 8 {
					if reply := f.change(wire.BucketChange{Name: fmt.Sprint("new", i)}); reply.Status != wire.OK {
						f.Errorf("bucket %d: %s", i, reply.Problem)
					}
				}
				f.silence(false, 3)
			}
			f.startAgain(t.ID)
			return nil
		}))(f.cluster)
		f.complete()
		equal(f.cluster, "routes lent", f.routeCounts().Lent, 0)
	})
}
