package control

import (
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
)

// miss has each of some servers report that it gets no answer from the others.
func (c *cluster) miss(some, others []config.ServerID) {
	for _, id := range some {
		c.unreached.Store(id, others)
	}
}

// One side's reports come first. Stand-ins for the other side would leave it routes with two owners beyond its reach.
func TestNobodyStandsInForEitherSideOfACutBetweenTwoZones(t *testing.T) {
	withFleet(t, 6, 24, func(f *fleet) {
		near, far := []config.ServerID{1, 4}, []config.ServerID{2, 5}
		time.Sleep(5 * time.Second)
		f.miss(near, far)
		time.Sleep(5 * time.Second)
		f.miss(far, near)
		time.Sleep(20 * time.Second)
		equal(f.cluster, "routes lent", f.routeCounts().Lent, 0)
	})
}

func TestAnUnreachedServerGetsItsRoutesBackOnceOneZoneReachesIt(t *testing.T) {
	withFleet(t, 6, 24, func(f *fleet) {
		f.miss([]config.ServerID{2, 3, 5, 6}, []config.ServerID{1})
		time.Sleep(20 * time.Second)
		equal(f.cluster, "it has routes", slices.ContainsFunc(f.routes(), func(r *config.Route) bool { return r.Last().Owners.Has(1) }), false)
		f.miss([]config.ServerID{3, 6}, nil)
		time.Sleep(20 * time.Second)
		equal(f.cluster, "routes lent", f.routeCounts().Lent, 0)
	})
}

func TestARedeployNamesAServerThatItsPeersDoNotReach(t *testing.T) {
	withFleet(t, 6, 24, func(f *fleet) {
		f.miss([]config.ServerID{1, 2, 4, 5, 6}, []config.ServerID{3})
		time.Sleep(20 * time.Second)
		f.fails(f.restart, "s3, which the other servers do not reach")
	})
}
