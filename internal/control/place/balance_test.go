package place

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"baton.example/baton/internal/proto/config"
)

// fixture is servers with routes of heavy-tailed sizes, placed by count as new buckets are.
type fixture struct {
	*Layout
	testing.TB
	boots []config.Boot
	items []*Item
}

func newFixture(t testing.TB, servers, zones, routes int, seed uint64) *fixture {
	f := &fixture{TB: t}
	f.add(testBoots(servers, zones)...)
	random, total := rand.New(rand.NewPCG(seed, 0)), 0.0
	for range routes {
		owners, _ := f.ForNew()
		f.items = append(f.items, &Item{Owners: owners, Load: Load{Bytes: 1e6 * math.Exp(2*random.NormFloat64())}})
		total += f.items[len(f.items)-1].Bytes
	}
	for _, p := range f.items {
		p.Bytes = min(p.Bytes, total/float64(servers)) // a third of a server: larger routes have split
		f.Put(p, +1)
	}
	return f
}

func (f *fixture) add(boots ...config.Boot) {
	f.boots = append(f.boots, boots...)
	c, _, err := new(config.Config).Apply((&config.Delta{Boots: f.boots}).Encode())
	if err != nil {
		f.Fatal(err)
	}
	f.Layout = NewLayout(NewPlacer(NewCopysets(c), slices.Repeat(Healths{Up}, len(f.boots)+1), c.Version))
	for _, p := range f.items {
		f.Put(p, +1)
	}
}

// rebalance returns the bytes copied.
func (f *fixture) rebalance() (copied float64) {
	var before []config.Owners
	for _, p := range f.items {
		before = append(before, p.Owners)
	}
	f.Balance(slices.Clone(f.items))
	for i, p := range f.items {
		copied += p.Bytes * float64(Newcomers(before[i], p.Owners))
		if f.Clashes(p.Owners) > f.Clashes(before[i]) {
			f.Fatalf("%v became %v, which spans fewer zones", before[i], p.Owners)
		}
	}
	return copied
}

// even returns what a server would hold if it and its rivals were level by weight. With three zones, each has one copy,
// so its rivals are in its zone.
func (f *fixture) even(id config.ServerID, zones int) float64 {
	var bytes, weight float64
	for _, rival := range f.Servers {
		if zones != 3 || f.zone[rival] == f.zone[id] {
			bytes, weight = bytes+f.Held[rival].Bytes, weight+f.weight[rival]
		}
	}
	return bytes * f.weight[id] / weight
}

func (f *fixture) unevenness(zones int) (worst float64) {
	for _, id := range f.Servers {
		worst = max(worst, math.Abs(f.Held[id].Bytes/f.even(id, zones)-1))
	}
	return worst
}

func (f *fixture) mostPeers() (most int) {
	for _, id := range f.Servers {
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
				f := newFixture(t, size.servers, size.zones, size.routes, seed)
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
	f := newFixture(t, 9, 3, 900, 1)
	f.rebalance()
	for _, p := range f.items {
		f.Put(p, -1)
		p.Ops = 5
		if p.Owners.Has(1) {
			p.Ops = 25
		}
		f.Put(p, +1)
	}
	share := func() float64 { return 3 * f.Held[1].Ops / (f.Held[1].Ops + f.Held[4].Ops + f.Held[7].Ops) }
	before := share()
	f.rebalance()
	if before < 2 || share() > hotAbove || f.unevenness(3) > 0.05 {
		t.Errorf("s1 went from %.2f to %.2f of its share of requests, and disks are %.3f from even", before, share(), f.unevenness(3))
	}
}

func TestRebalanceSeparatesZones(t *testing.T) {
	f := newFixture(t, 4, 2, 100, 1)
	f.add(config.Boot{Name: "new", Zone: "z2"})
	f.rebalance()
	for _, p := range f.items {
		if f.Clashes(p.Owners) > 0 {
			t.Fatalf("%v does not span the three zones", p.Owners)
		}
	}
}

func TestNewBucketsFollowWeights(t *testing.T) {
	f := newFixture(t, 6, 3, 0, 1)
	f.add(config.Boot{Name: "big", Zone: "z0", Weight: 2})
	for range 2000 {
		f.ForNew()
	}
	if got := f.Count[7]; got < 900 || got > 1100 {
		t.Errorf("half of its zone's weight got %d of 2000 routes", got)
	}
}
