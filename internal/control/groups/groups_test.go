package groups

import (
	"testing"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

func TestAGroupThatHasLostItsDisksIsNotTakenForEmpty(t *testing.T) {
	g := Group{Group: &config.Group{ID: 1, Epoch: 5, Complete: 5, Holders: []config.ServerID{1, 2, 3}}}
	for _, id := range g.Holders {
		g.holdings = append(g.holdings, Holding{server: id, GroupProgress: wire.GroupProgress{Group: 1}})
	}
	if !g.isEmpty() {
		t.Error("a group whose holders have nothing is not empty")
	}
	g.holdings[0].Lost = g.Epoch
	if g.isEmpty() {
		t.Error("a group is taken for empty, though a holder reports a lost disk")
	}
}

func TestASlotLeavesAHolderThatIsNotFullAndHasNoRoomForItsPieces(t *testing.T) {
	cfg := &config.Config{Settings: config.Settings{ReplaceAfter: time.Minute, ReplaceRoutes: 1}}
	small := core.SpaceOf([]wire.DiskState{{Capacity: 20 << 20, Room: record.MaxBlobSize / 2}, {Capacity: 20 << 20, Room: record.MaxBlobSize / 2}})
	d := &core.Draft{Config: cfg, Health: place.Healths{0, place.Up}, Elapsed: time.Hour}
	m := &slotMover{survey: &survey{Draft: &Draft{Draft: d}, space: []core.Space{{}, small}}, drained: make([]bool, 2), dead: make([]bool, 2)}
	if g := (Group{holdings: []Holding{{server: 1, GroupProgress: wire.GroupProgress{Missing: 1}}}}); small.Full() || !m.needsRepair(g, 1) {
		t.Errorf("with %+v it keeps a slot of which it has fetched nothing for an hour", small)
	}
}

func TestAnUploadKeepsItsEraOpenForAboutADay(t *testing.T) {
	const upload = 5
	cfg, _, err := new(config.Config).Apply((&config.Delta{Boots: []config.Boot{{Name: "s1"}}}).Encode())
	if err != nil {
		t.Fatal(err)
	}
	term := &core.Term{Heartbeats: core.NewHeartbeats(env.Real(0))}
	tracker := NewTracker(term, cfg)
	for hour := range 48 {
		// Each hour has one change, in which a window is fixed.
		from := wire.Sender{Server: 1, Boot: 1, Config: cfg.Version}
		term.Heartbeats.Hear(from, &wire.Report{Term: 1, OldestEra: upload})
		d := &core.Draft{Term: term, Config: cfg, Health: place.Healths{0, place.Up}, Elapsed: time.Duration(hour) * time.Hour}
		d.Delta.Fix = make([]config.Fix, 1)
		tracker.In(d).CloseEras()
		cfg, _, err = cfg.Apply((&config.Delta{OpenEra: d.Delta.OpenEra}).Encode())
		if err != nil {
			t.Fatal(err)
		}
		age := hour - upload
		if age > 1 && age < 24 && cfg.OpenEra != upload || age > 30 && cfg.OpenEra <= upload {
			t.Fatalf("when the upload is %d hours old, the first open era is %d", age, cfg.OpenEra)
		}
	}
}

func TestALateReportDoesNotReplaceANewerOne(t *testing.T) {
	delta := config.Delta{Boots: []config.Boot{{Name: "s1"}, {Name: "s2"}, {Name: "s3"}}}
	cfg, _, err := new(config.Config).Apply(delta.Encode())
	if err == nil {
		delta = config.Delta{CreateGroups: []config.NewGroup{{Holders: []config.ServerID{1, 2, 3}}}}
		cfg, _, err = cfg.Apply(delta.Encode())
	}
	if err != nil {
		t.Fatal(err)
	}
	h, from := NewTracker(nil, new(config.Config)).holdings, wire.Sender{Server: 1, Boot: cfg.Server(1).Boot}
	h.add(cfg, from, []wire.GroupProgress{{Group: 1, Pieces: 1, Serial: 2}}, 0)
	h.add(cfg, from, []wire.GroupProgress{{Group: 1, Missing: 1, Serial: 1}}, 0)
	if got := h.of(cfg.Group(1)).On(1); got.Pieces != 1 || got.Missing != 0 {
		t.Errorf("the controller goes by %+v", got.GroupProgress)
	}
}
