package place

import (
	"fmt"
	"slices"
	"testing"

	"baton.example/baton/internal/proto/config"
)

func testBoots(servers, zones int) (boots []config.Boot) {
	for i := range servers {
		boots = append(boots, config.Boot{Name: fmt.Sprint("s", i+1), Zone: fmt.Sprint("z", i%zones)})
	}
	return boots
}

func testPlacer(t testing.TB, servers, zones int) *Placer {
	d := config.Delta{Boots: testBoots(servers, zones)}
	c, _, err := new(config.Config).Apply(d.Encode())
	if err != nil {
		t.Fatal(err)
	}
	return NewPlacer(NewCopysets(c), slices.Repeat(Healths{Up}, servers+1), c.Version)
}

func meanPeers(p *Placer, routes []config.Owners) float64 {
	pairs := map[[2]config.ServerID]bool{}
	for _, o := range routes {
		for i := range o {
			pairs[[2]config.ServerID{o[i], o[(i+1)%3]}], pairs[[2]config.ServerID{o[(i+1)%3], o[i]}] = true, true
		}
	}
	return float64(len(pairs)) / float64(len(p.Servers))
}

func TestPlacementIsEvenAndSpansZones(t *testing.T) {
	for _, size := range []struct{ servers, zones, routes int }{
		{6, 3, 600}, {9, 3, 5000}, {60, 3, 40000}, {999, 3, 20000}, {10, 5, 1000}, {7, 1, 700}, {8, 2, 800},
	} {
		p := testPlacer(t, size.servers, size.zones)
		routes := make([]config.Owners, size.routes)
		check := func(stage string) {
			least, most := slices.Min(p.Count[1:]), slices.Max(p.Count[1:])
			t.Logf("%+v %s: %d to %d routes a server, %.1f peers", size, stage, least, most, meanPeers(p, routes))
			if mean := 3 * size.routes / size.servers; most-least > max(mean/20, 6) {
				t.Errorf("%+v %s: uneven", size, stage)
			}
			for _, o := range routes {
				if want := []int{3, 1, 0}[min(size.zones, 3)-1]; p.Clashes(o) != want*zoneClash {
					t.Fatalf("%+v %s: %v does not span the zones", size, stage, o)
				}
			}
		}
		for i := range routes {
			routes[i], _ = p.ForNew()
		}
		check("new")
		if peers := meanPeers(p, routes); peers > 2*copysetsPerServer || peers < float64(min(size.servers/4, 18)) {
			t.Errorf("%+v: %.1f peers a server", size, peers)
		}
		for _, n := range []int{3, 1, 2} {
			for i, old := range routes {
				routes[i] = p.ForMove(old, n, 0, 0, Need{})
				if Newcomers(routes[i], old) != n || Newcomers(old, routes[i]) != n {
					t.Fatalf("%+v: replacing %d of %v gave %v", size, n, old, routes[i])
				}
			}
			check(fmt.Sprint("after replacing ", n))
		}
	}
}

func TestPlacementWithServersDown(t *testing.T) {
	p := testPlacer(t, 6, 3)
	p.Health[1] = Down
	for range 20 {
		if o, _ := p.ForNew(); o.Has(1) || p.Clashes(o) > 0 {
			t.Fatalf("with s1 down, a new bucket got %v", o)
		}
	}
	if o := p.ForMove(config.Owners{2, 1, 3}, 1, 0, 0, Need{}); o != (config.Owners{2, 4, 3}) {
		t.Errorf("a move did not replace the owner that is down: %v", o)
	}
	p.Health[4] = Down
	if o, _ := p.ForNew(); p.Clashes(o) > 0 || p.Health.CountUp(o) != 2 {
		t.Errorf("with a zone down, a new bucket got %v", o)
	}
	if o := p.ForMove(config.Owners{1, 2, 3}, 1, 1, 0, Need{}); p.Health.CountUp(o) != 3 {
		t.Errorf("with a zone down, a move off it gave %v", o)
	}
}

func TestMoveToAServerKeepsZonesDistinct(t *testing.T) {
	p := testPlacer(t, 9, 3)
	if o := p.ForMove(config.Owners{1, 2, 3}, 1, 0, 8, Need{}); o != (config.Owners{1, 8, 3}) {
		t.Errorf("got %v", o)
	}
}

func TestMovesOfSingleOwnersKeepPeersFew(t *testing.T) {
	p := testPlacer(t, 300, 3)
	routes := make([]config.Owners, 60_000)
	for i := range routes {
		routes[i], _ = p.ForNew()
	}
	for _, owners := range routes {
		p.Introduce(owners)
	}
	for round := range 3 {
		for i, old := range routes {
			routes[i] = p.ForMove(old, 1, 0, 0, Need{})
		}
		peers, least, most := meanPeers(p, routes), slices.Min(p.Count[1:]), slices.Max(p.Count[1:])
		t.Logf("after %d moves of each route: %.1f peers, %d to %d routes a server", round+1, peers, least, most)
		if peers < 10 || peers > 30 || most > least*11/10 {
			t.Error("the peers are too few or too many, or the load is uneven")
		}
	}
}

func placerOf(t *testing.T, boots ...config.Boot) *Placer {
	for i := range boots {
		boots[i].Name = fmt.Sprint("s", i+1)
	}
	c, _, err := new(config.Config).Apply((&config.Delta{Boots: boots}).Encode())
	if err != nil {
		t.Fatal(err)
	}
	return NewPlacer(NewCopysets(c), slices.Repeat(Healths{Up}, len(boots)+1), c.Version)
}

func TestTwoCopiesShareNoZoneOrHostWhereThereIsAChoice(t *testing.T) {
	on := func(zone, address string) config.Boot { return config.Boot{Zone: zone, Address: address} }
	for name, boots := range map[string][]config.Boot{
		"zones in two letter cases": {on("a", "h1:1"), on("A", "h2:1"), on("b", "h3:1"), on("c", "h4:1"), on("d", "h5:1")},
		"one host in two zones":     {on("a", "h1:1"), on("b", "H1:2"), on("c", "h2:1"), on("d", "h3:1"), on("e", "h4:1")},
		"one zone":                  {on("a", "[::1]:1"), on("a", "[::1]:2"), on("a", "h2:1"), on("a", "h3:1"), on("a", "h4:1")},
		"zones on one host":         {on("a", "h1:1"), on("a", "h1:2"), on("b", "h1:3"), on("c", "h1:4"), on("d", "h1:5")},
	} {
		p := placerOf(t, boots...)
		for range 100 {
			made, _ := p.ForNew()
			moved := p.ForMove(made, 1, 0, 0, Need{})
			if made.Has(1) && made.Has(2) || moved.Has(1) && moved.Has(2) {
				t.Fatalf("%s: a new bucket got %v, and its move %v", name, made, moved)
			}
		}
		if slices.Min(p.Count[1:]) == 0 {
			t.Errorf("%s: the servers' loads are %v", name, p.Count[1:])
		}
	}
}
