package blob

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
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

func TestABlobWhoseThirdCopyIsRefusedMovesToAFitGroup(t *testing.T) {
	for name, refusal := range map[string]wire.Status{"busy": wire.NotReady, "failed": wire.Failed, "full": wire.Full} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, []config.ServerID{1, 2, 3}, []config.ServerID{4, 5, 6})
			bad := r.servers[1]
			bad.refusal, bad.delay = refusal, bad.delay/2
			saves := 0
			for ; bad.puts < 10; saves++ {
				if blobs := r.mustStore(content(100)); r.copiesOf(blobs[0].ID) != config.Copies {
					t.Fatalf("copies: a blob has %d", r.copiesOf(blobs[0].ID))
				}
				r.Client = r.clientOn(7, r.Feed) // which has yet to meet the fault
			}
			if r.allCopies() != saves*config.Copies {
				t.Errorf("%d blobs have left %d copies", saves, r.allCopies())
			}
		})
	}
}

// A write that is tried again awaits its blobs again, after a record that names them may have been sent.
func TestABlobThatARecordMayNameStaysWhereItIs(t *testing.T) {
	r := newRig(t, []config.ServerID{1, 2, 3})
	r.servers[1].refusal, r.servers[1].delay = wire.NotReady, time.Second
	var u *Upload
	var first, second []record.Blob
	var errs [3]error
	r.do(func() { u, errs[0] = r.Upload(fileKey(), From(bytes.NewReader(content(100))), 100, nil, nil) })
	r.do(func() { first, errs[1] = u.Await(fileKey(), 0) })
	r.change(config.Delta{CreateGroups: []config.NewGroup{{Holders: []config.ServerID{4, 5, 6}}}})
	r.world.Run(2 * time.Second)
	r.do(func() { second, errs[2] = u.Await(fileKey(), 0) })
	u.End(true)
	r.world.Run(time.Second)
	if err := errors.Join(errs[:]...); err != nil || !slices.Equal(first, second) || r.copiesOf(first[0].ID) != config.Quorum {
		t.Fatalf("bytes: the blobs were %v and then %v, with error %v", first, second, err)
	}
}
