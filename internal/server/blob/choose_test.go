package blob

import (
	"math/rand/v2"
	"slices"
	"testing"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
)

const (
	fleetSize  = 12
	fleetSaves = 6000
	savedSize  = 1000
)

// newWideFleet has three zones, and 120 groups with the code 5+4. A server's weight is its share of its zone's slots for copies,
// and the size of its disk, which the saves fill by half. A server of no weight holds only shards.
func newWideFleet(t *testing.T, weights [fleetSize]int) *rig {
	r, random := newRig(t), rand.New(rand.NewPCG(1, 1))
	d, wide := config.Delta{Format: format.Newest}, config.Delta{}
	var zones, lots [config.Copies][]config.ServerID
	total := 0
	for i, weight := range weights {
		id, zone := config.ServerID(i+1), i%config.Copies
		if r.servers[id] == nil {
			d.Boots = append(d.Boots, r.addServer(id))
		}
		zones[zone], lots[zone] = append(zones[zone], id), append(lots[zone], slices.Repeat([]config.ServerID{id}, weight)...)
		total += weight
	}
	for i, weight := range weights {
		r.servers[config.ServerID(i+1)].capacity = int64(2 * config.Copies * fleetSaves * savedSize * max(weight, 1) / total)
	}
	const groups = 120
	for zone, lot := range lots {
		lots[zone] = slices.Repeat(lot, groups/len(lot))
		random.Shuffle(groups, func(i, j int) { lots[zone][i], lots[zone][j] = lots[zone][j], lots[zone][i] })
	}
	for g := range groups {
		d.CreateGroups = append(d.CreateGroups, config.NewGroup{Holders: []config.ServerID{lots[0][g], lots[1][g], lots[2][g]}})
	}
	r.change(d)
	for g := range r.Feed.Current().Groups() {
		w := config.Widening{Group: g.ID, Code: config.NewCode(5, 4)}
		for _, zone := range zones {
			others := slices.DeleteFunc(slices.Clone(zone), g.HasHolder)
			random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
			w.Holders = append(w.Holders, others[:2]...)
		}
		wide.WidenGroups = append(wide.WidenGroups, w)
	}
	r.change(wide)
	return r
}

func TestAWriterKeepsACopyAndBytesSpreadEvenly(t *testing.T) {
	equal := [fleetSize]int{1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1}
	for name, c := range map[string]struct {
		weights [fleetSize]int
		writers config.ServerID // the first so many servers take the saves, in turn
		// mostSent bounds the copies that travel for each blob, and fullest the share of a disk that is used.
		mostSent, fullest float64
	}{
		"equal servers":                 {equal, fleetSize, 2.05, 0.55},
		"new servers that take no save": {equal, fleetSize - 3, 2.1, 0.6},
		"one server takes all saves":    {equal, 1, 2.8, 0.7},
		"servers with no slot for copies": {
			[fleetSize]int{1, 1, 1, 1, 1, 1, 1, 1, 1}, fleetSize, 2.3, 0.55,
		},
		"unequal disks": {[fleetSize]int{1, 1, 1, 1, 1, 1, 2, 2, 2, 2, 2, 2}, fleetSize, 2.3, 0.65},
	} {
		t.Run(name, func(t *testing.T) {
			r := newWideFleet(t, c.weights)
			var writers []*Client
			for id := range c.writers {
				writers = append(writers, r.clientOn(id+1, r.Feed))
			}
			for i := range fleetSaves {
				r.Client = writers[i%len(writers)]
				r.mustStore(content(savedSize))
			}
			var sent, fullest float64
			for _, h := range r.servers {
				sent, fullest = sent+float64(h.puts)/fleetSaves, max(fullest, float64(h.used)/float64(h.capacity))
			}
			t.Logf("%.2f copies travel for each blob, and the fullest disk is at %.2f", sent, fullest)
			if sent > c.mostSent || fullest > c.fullest {
				t.Errorf("that is over %.2f, or %.2f", c.mostSent, c.fullest)
			}
		})
	}
}
