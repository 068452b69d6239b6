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

// The accusers are a zone that is cut off and has noticed first, or servers that have just joined behind a firewall.
func TestServersThatReachNobodyMakeNoSoundOneAbsent(t *testing.T) {
	for _, accusers := range [][]config.ServerID{{3, 6}, {7, 8}} {
		for _, buckets := range []int{1, 24} {
			withFleet(t, 6, buckets, func(f *fleet) {
				f.boot(7, true)
				f.boot(8, true)
				time.Sleep(5 * time.Second)
				f.miss(accusers, slices.DeleteFunc([]config.ServerID{1, 2, 3, 4, 5, 6}, func(id config.ServerID) bool { return slices.Contains(accusers, id) }))
				time.Sleep(20 * time.Second)
				equal(f.cluster, "routes lent", f.routeCounts().Lent, 0)
				equal(f.cluster, "servers found unreached", len(f.members[0].controller.Load().Unreached()), 0)
			})
		}
	}
}

func TestAStandInThatOwnsNothingIsReplacedIfNobodyReachesIt(t *testing.T) {
	withFleet(t, 9, 1, func(f *fleet) {
		home := f.route().Last().Owners
		f.kill(home[0])
		f.awaitStandIns()
		first := f.route().StandIns()[0]
		f.miss(home[1:], []config.ServerID{first})
		time.Sleep(20 * time.Second)
		equal(f.cluster, "it stands in", slices.Contains(f.route().StandIns(), first), false)
	})
}

// The dead server is its zone's only one, and so has a place in every route.
func TestAServerThatIsCutOffBesideADeadOneGetsStandIns(t *testing.T) {
	withFleet(t, 5, 12, func(f *fleet) {
		f.kill(3)
		f.awaitStandIns()
		f.miss([]config.ServerID{1, 4, 5}, []config.ServerID{2})
		time.Sleep(10 * time.Second)
		version := f.config().Version
		time.Sleep(20 * time.Second)
		equal(f.cluster, "it has routes", slices.ContainsFunc(f.routes(), func(r *config.Route) bool { return r.Last().Owners.Has(2) }), false)
		equal(f.cluster, "the config's version, once all is calm", f.config().Version, version)
	})
}

// Each route then depends on its owner in the third zone. Peers that run 0.5.0 do not say whom they miss, so one side's word must do.
func TestACutBetweenTwoZonesShowsRoutesAsExposed(t *testing.T) {
	withFleet(t, 6, 12, func(f *fleet) {
		near, far := []config.ServerID{1, 4}, []config.ServerID{2, 5}
		expect := func(when string, exposed int) {
			time.Sleep(30 * time.Second)
			counts := f.routeCounts()
			equal(f.cluster, "exposed, refusing and lent "+when, [3]int{counts.Exposed, counts.Refusing, counts.Lent}, [3]int{exposed, 0, 0})
		}
		f.miss(near, far)
		expect("by one side's word", 12)
		f.miss(far, near)
		expect("by both sides'", 12)
		f.miss(slices.Concat(near, far), nil)
		expect("after the cut", 0)
	})
}

// Its word that it misses all others must not keep the operator waiting.
func TestNoRouteIsExposedOnceACutOffServerHasStandIns(t *testing.T) {
	withFleet(t, 6, 12, func(f *fleet) {
		cut, others := []config.ServerID{1}, []config.ServerID{2, 3, 4, 5, 6}
		f.miss(cut, others)
		f.miss(others, cut)
		time.Sleep(30 * time.Second)
		equal(f.cluster, "routes exposed", f.routeCounts().Exposed, 0)
	})
}
