package control

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"baton.example/baton/internal/config"
)

// depot is servers with routes of heavy-tailed sizes, placed by count as new buckets are.
type depot struct {
	*scales
	testing.TB
	boots   []config.Boot
	parcels []*parcel
}

func newDepot(t testing.TB, servers, zones, routes int, seed uint64) *depot {
	f := &depot{TB: t}
	f.add(testBoots(servers, zones)...)
	random, total := rand.New(rand.NewPCG(seed, 0)), 0.0
	for range routes {
		owners, _ := f.forBucket()
		f.parcels = append(f.parcels, &parcel{owners: owners, load: load{bytes: 1e6 * math.Exp(2*random.NormFloat64())}})
		total += f.parcels[len(f.parcels)-1].bytes
	}
	for _, p := range f.parcels {
		p.bytes = min(p.bytes, total/float64(servers)) // a third of a server: larger routes have split
		f.put(p, +1)
	}
	return f
}

func (f *depot) add(boots ...config.Boot) {
	f.boots = append(f.boots, boots...)
	c, _, err := new(config.Config).Apply((&config.Delta{Boots: f.boots}).Encode())
	if err != nil {
		f.Fatal(err)
	}
	f.scales = newScales(newPlacer(newCopysets(c), slices.Repeat(healths{up}, len(f.boots)+1), c.Version))
	for _, p := range f.parcels {
		f.put(p, +1)
	}
}

// rebalance returns the bytes copied.
func (f *depot) rebalance() (copied float64) {
	var before []config.Owners
	for _, p := range f.parcels {
		before = append(before, p.owners)
	}
	f.balance(slices.Clone(f.parcels))
	for i, p := range f.parcels {
		if copied += p.bytes * float64(newcomers(before[i], p.owners)); f.clashes(p.owners) > f.clashes(before[i]) {
			f.Fatalf("%v became %v, which spans fewer zones", before[i], p.owners)
		}
	}
	return copied
}

// even returns what a server would hold if it and its rivals were level by weight. With three zones, each has one copy,
// so its rivals are in its zone.
func (f *depot) even(id config.ServerID, zones int) float64 {
	var bytes, weight float64
	for _, rival := range f.all {
		if zones != 3 || f.zone[rival] == f.zone[id] {
			bytes, weight = bytes+f.held[rival].bytes, weight+f.weight[rival]
		}
	}
	return bytes * f.weight[id] / weight
}

func (f *depot) unevenness(zones int) (worst float64) {
	for _, id := range f.all {
		worst = max(worst, math.Abs(f.held[id].bytes/f.even(id, zones)-1))
	}
	return worst
}

func (f *depot) mostPeers() (most int) {
	for _, id := range f.all {
		most = max(most, len(slices.DeleteFunc(slices.Clone(f.shared[id]), func(n int32) bool { return n == 0 }))-1)
	}
	return most
}

func TestAddingAServerMovesLittleAndLeavesDisksEven(t *testing.T) {
	for _, size := range []struct {
		servers, zones, routes int
		weight                 float64
	}{{3, 3, 300, 1}, {6, 3, 600, 1}, {12, 3, 2000, 2}, {60, 3, 20000, 1}, {150, 3, 15000, 1}, {10, 5, 2000, 1}, {7, 1, 1000, 0.5}, {8, 2, 1000, 1}} {
		t.Run(fmt.Sprintf("%+v", size), func(t *testing.T) {
			var placed, moved, uneven float64
			var peers int
			for seed := range uint64(3) {
				f := newDepot(t, size.servers, size.zones, size.routes, seed)
				placed = max(placed, f.unevenness(size.zones))
				f.rebalance()
				f.add(config.Boot{Name: "new", Zone: "z0", Weight: size.weight})
				least := f.even(config.ServerID(size.servers+1), size.zones)
				ratio := f.rebalance() / least
				moved, uneven, peers = max(moved, ratio), max(uneven, f.unevenness(size.zones)), max(peers, f.mostPeers())
				if ratio > 1.2 || f.unevenness(size.zones) > 0.05 {
					t.Errorf("seed %d: moved %.3f of the least, and left a server %.3f from even", seed, ratio, f.unevenness(size.zones))
				}
				if again := f.rebalance() / least; again > 0.05 {
					t.Errorf("seed %d: a second rebalance moved %.3f of a server", seed, again)
				}
			}
			t.Logf("at worst: %.0f%% from even as placed; moved %.3f of the least; then %.1f%% from even, %d peers", 100*placed, moved, 100*uneven, peers)
		})
	}
}

func TestRebalanceRelievesAHotServer(t *testing.T) {
	f := newDepot(t, 9, 3, 900, 1)
	f.rebalance()
	for _, p := range f.parcels {
		f.put(p, -1)
		if p.ops = 5; p.owners.Has(1) {
			p.ops = 25
		}
		f.put(p, +1)
	}
	share := func() float64 { return 3 * f.held[1].ops / (f.held[1].ops + f.held[4].ops + f.held[7].ops) }
	before := share()
	if f.rebalance(); before < 2 || share() > hotAbove || f.unevenness(3) > 0.05 {
		t.Errorf("s1 went from %.2f to %.2f of its share of requests, and disks are %.3f from even", before, share(), f.unevenness(3))
	}
}

func TestRebalanceSeparatesZones(t *testing.T) {
	f := newDepot(t, 4, 2, 100, 1)
	f.add(config.Boot{Name: "new", Zone: "z2"})
	f.rebalance()
	for _, p := range f.parcels {
		if f.clashes(p.owners) > 0 {
			t.Fatalf("%v does not span the three zones", p.owners)
		}
	}
}

func TestNewBucketsFollowWeights(t *testing.T) {
	f := newDepot(t, 6, 3, 0, 1)
	f.add(config.Boot{Name: "big", Zone: "z0", Weight: 2})
	for range 2000 {
		f.forBucket()
	}
	if got := f.load[7]; got < 900 || got > 1100 {
		t.Errorf("half of its zone's weight got %d of 2000 routes", got)
	}
}
